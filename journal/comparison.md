# Against the baseline, centralizing and Flink

The main rule at four sites of 5,000 events a second, on the same calls and links, with every alert held
against the reference. [The benchmarks' README](../benchmarks/README.md) says what Flink is spared, and
[baseline.md](baseline.md) what the baseline is; it runs its adaptive plan here.

    git worktree add ../baseline 0ed5cb3

## From a cold start

Measured at 480df78, on 14 cores of a machine that had other work, over links of 1 Mbit/s:

    benchmarks/run compare --dir /tmp/cold --baseline ../baseline --rules examples/main-rule.sql \
      --warm-up 10 --seconds 20 --frauds 30

Three runs of each in turn: the median, and in brackets the worst.

| system | bytes per 1,000 events | of those, on sites' links | alert p50 (ms) | slowest alert (ms) | cores at the centre | cores at all sites | alerts checked | promises broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| baseline | 377 (391) | 112 (113) | 574 (606) | 745 (763) | 0.18 (0.25) | 1.98 (2.63) | 39 | 0 |
| adaptive | 380 (381) | 117 (117) | 584 (603) | 740 (757) | 0.19 (0.24) | 1.74 (2.20) | 39 | 0 |
| central | 4,228 (4,230) | 3,964 (3,967) | 524 (642) | 786 (801) | 0.46 (0.59) | 2.40 (3.07) | 39 | 0 |
| flink | 3,942 (3,943) | 3,942 (3,943) | 313 (338) | 514 (544) | 0.40 (0.41) | not measured | 39 | 0 |

The runs are short, and no system holds a full window yet. On so few cores Insitu's nodes run without the
optimizing compiler, and Flink with it.

## Warm, and incomplete

At f3664c1, on seven cores of a busy machine:

    INSITU_NODE_JAVA_OPTIONS=-XX:TieredStopAtLevel=4 benchmarks/run compare --dir /tmp/warm \
      --baseline ../baseline --rules examples/main-rule.sql \
      --history 600 --warm-up 15 --seconds 30 --frauds 20 --megabits 100 --parallelism 2

We stopped it after two rounds, and give both. `central` could not hold a full window, as in
[baseline.md](baseline.md), and missed all 192 alerts each time. The others broke no promise.

| system | bytes per 1,000 events | of those, on sites' links | alert p50 (ms) | slowest alert (ms) | cores at the centre | cores at all sites |
| --- | --- | --- | --- | --- | --- | --- |
| baseline | 381, 376 | 109, 101 | 506, 477 | 715, 748 | 0.16, 0.17 | 1.82, 2.26 |
| adaptive | 369, 368 | 116, 112 | 453, 572 | 756, 748 | 0.18, 0.24 | 1.84, 2.03 |
| central | 174,768, 155,152 | 122,278, 121,170 | none | none | 1.88, 3.28 | 4.76, 4.36 |
| flink | 3,941, 3,941 | 3,941, 3,941 | 381, 385 | 532, 535 | 0.40, 0.33 | not measured |

Insitu sends about a tenth of Flink's bytes, and a thirty-fifth on the sites' links. Flink alerts sooner.
At this size today's Insitu is no better than the baseline.
