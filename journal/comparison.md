# Against the baseline, centralizing and Flink

The main rule at four sites of 5,000 events a second, on the same calls and links, with every alert held
against the reference. [The benchmarks' README](../benchmarks/README.md) says what Flink is spared, and
[baseline.md](baseline.md) what the baseline is; it runs its adaptive plan here.

    git worktree add ../baseline 0ed5cb3

## Version 0.8.0

Three rounds of 4cba56a04, with the command below and seeds 8331 to 8333. Each round had the three systems side by side, on six cores each and Flink on four, which changed from round to round.
A full run of the tests shared the machine and those cores, so the bytes hold, but the times are rough. `central` was not run again.

| system | bytes per 1,000 events | of those, on sites' links | alert p50 (ms) | slowest alert (ms) | cores at the centre | cores at all sites | alerts checked | promises broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| adaptive, round 1 | 192 | 63 | 599 | 825 | 0.59 | 1.77 | 59 | 0 |
| adaptive, round 2 | 202 | 72 | 597 | 867 | 0.63 | 1.87 | 56 | 0 |
| adaptive, round 3 | 198 | 71 | 586 | 936 | 0.70 | 1.92 | 56 | 0 |
| baseline, round 1 | 359 | 101 | 489 | 766 | 0.17 | 1.94 | 59 | 0 |
| baseline, round 2 | 373 | 112 | 539 | 840 | 0.19 | 2.02 | 56 | 0 |
| baseline, round 3 | 371 | 105 | 654 | 905 | 0.24 | 2.57 | 55 | 0 |
| flink, round 1 | 3,828 | 3,828 | 449 | 1,248 | 0.31 | not measured | 58 | 0 |
| flink, round 2 | 3,834 | 3,834 | 499 | 906 | 0.32 | not measured | 56 | 0 |
| flink, round 3 | 3,835 | 3,835 | 417 | 649 | 0.34 | not measured | 55 | 0 |

Insitu sends 54% of the baseline's bytes. Flink sends 19 times as much in all, and 56 times as much on the sites' links.
Its median alert comes about 140 ms sooner than ours. The baseline's comes 30 ms sooner, though its own rounds differ by 165 ms. Our coordinators take 3.2 times the baseline's processor time.
Seed 8331 cost 189 bytes at 842fa1370, and its median alert took 453 ms there, on cores of its own. So the latest work on bytes, which was on storms and large clusters, gains nothing here, and we can't say whether the build or the machine made alerts slower.

## With a standby

One round of 842fa1370 and the baseline in turn, on eight cores of their own beside busy ones, with the command below and `--seed 8331`. Flink and `central` were not run again.

| system | bytes per 1,000 events | of those, on sites' links | alert p50 (ms) | slowest alert (ms) | cores at the centre | cores at all sites | alerts checked | promises broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| baseline | 354 | 99 | 566 | 824 | 0.21 | 2.33 | 58 | 0 |
| adaptive | 189 | 66 | 453 | 820 | 0.66 | 1.95 | 58 | 0 |

With its standby, Insitu sends 53% of the baseline's bytes, and a twenty-first of the 3,940 that Flink sent below. Its coordinators take three times the baseline's processor time.

## On a quiet machine

Measured with the nodes of a126984f, on 32 cores that did nothing else, over links of 1 Mbit/s. The command and the method are those of the next section, with `--seed 8331`.
A round takes 205 s side by side.

| system | bytes per 1,000 events | of those, on sites' links | alert p50 (ms) | slowest alert (ms) | cores at the centre | cores at all sites | alerts checked | promises broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| baseline | 357 (370) | 101 (109) | 519 (542) | 728 (789) | 0.18 (0.19) | 2.06 (2.25) | 169 | 0 |
| adaptive | 180 (187) | 70 (76) | 515 (520) | 766 (785) | 0.47 (0.50) | 1.63 (1.75) | 169 | 0 |
| central | 14,209 (14,645) | 4,784 (4,897) | 929 (1,641) | 2,097 (3,219) | 1.91 (2.15) | 4.25 (4.40) | 145 | 20 |
| flink | 3,940 (3,945) | 3,940 (3,945) | 435 (472) | 636 (686) | 0.28 (0.39) | not measured | 169 | 0 |

Insitu sends half of the baseline's bytes, and a twenty-second of Flink's. Flink alerts sooner.
The coordinators take 2.6 times the baseline's processor time. An idle one takes about 0.1 cores for its polling threads, and its compiler is still busy in these runs.

**`central` has become worse.** Real nodes log every event that it sends, at two other locations, which triples its bytes. So Flink is the fair figure for centralizing.
It broke 17, 2 and 1 promises in the three rounds, on eight cores that it nearly filled. The five that we read were late alerts. In two rounds it had only 44 alerts, and we did not find out why.

The checker had come to demand evidence of every alert, which Flink's never had. Flink's trial now leaves that one finding out.

## Earlier, on a quiet machine

Measured with the nodes of 5eccb74, on 32 cores that did nothing else, over links of 1 Mbit/s:

    INSITU_NODE_JAVA_OPTIONS="-XX:TieredStopAtLevel=4 -Xmx3g" benchmarks/run compare --dir /tmp/quiet \
      --baseline ../baseline --rules examples/main-rule.sql --warm-up 45 --seconds 100 --frauds 30 --seed 7331

That runs them in turn. To save time we ran each round's four side by side (`--only`), on eight cores each,
which changed from round to round. Three rounds: the median, and in brackets the worst.

| system | bytes per 1,000 events | of those, on sites' links | alert p50 (ms) | slowest alert (ms) | cores at the centre | cores at all sites | alerts checked | promises broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| baseline | 370 (375) | 108 (112) | 533 (547) | 772 (779) | 0.17 (0.18) | 1.98 (2.01) | 192 | 0 |
| adaptive | 271 (280) | 78 (86) | 524 (570) | 796 (826) | 0.22 (0.23) | 1.84 (1.86) | 192 | 0 |
| central | 4,142 (4,174) | 3,956 (3,967) | 546 (602) | 823 (872) | 0.41 (0.42) | 2.08 (2.17) | 192 | 0 |
| flink | 3,935 (3,945) | 3,935 (3,945) | 457 (477) | 662 (714) | 0.28 (0.35) | not measured | 192 | 0 |

That Insitu sends 27% less than the baseline, which is [the datagrams'](datagram-beats.md) gain. Its
coordinators take 0.05 cores more. Flink sends 15 times as much, and alerts sooner. The start is cold: no
system holds a full window.

## The main rule at 400 sites, scaled

Simulated at efc89a2. Every alert was held against a central evaluation, and the slowest took 1,016 ms.
Two million events a second are too many for the simulator, so we scaled in two ways.

**Thin:** 400 sites and 20,000 phones. Records follow the events, so their bytes per 1,000 events are taken
as they are. Upkeep follows time, so a site's bytes a second are divided by five.

    ./insitu traffic ordinary --sites 400 --phones 20000 --minutes 180 --seed 7303 --out calls.csv   # or storm
    ./insitu simulate --rules examples/main-rule.sql --report report.json calls.csv

**Dense:** that misses the frames which a busy site needs for requests, answers and the standby. So we also
gave five sites their full load (`--sites 5 --phones 375000 --minutes 20 --onset 0 --seed 7304`), beside 395
with one call each. All upkeep beyond that of 400 idle sites is charged to the five, which errs high.

| bytes per 1,000 events | records | upkeep | in all | `central`'s 3,956 over that |
| --- | --- | --- | --- | --- |
| ordinary, thin, third hour | 27 | 22 | 50 | 80 |
| ordinary, thin, second window | 75 | 22 | 97 | 41 |
| ordinary, dense, second window | 44 | 64 | 108 | 37 |
| storm, thin, its second window | 273 | 22 | 295 | 13.4 |
| storm, thin, its second hour | 246 | 23 | 269 | 14.7 |
| storm, dense, its second window | 289 | 242 | 531 | 7.5 |
| the same at 10efa7a, with pulls and answers as datagrams | 295 | 161 | 456 | 8.7 |

The aim of 170 is met either way, even by the thin records with the dense upkeep (139). **The aim of eight
times in a storm is met only in the simulator, and narrowly.** The last row is one seed, whose two halves gave 10.3 and 7.5, and its
alerts were not held against a central evaluation. [The full size](full-size.md) measured 630 under three rules, in the first window.
The 3,956 is from the table above, on ordinary traffic.

Datagrams cut the thin upkeep from 276 to 111 bytes a second a site (4002e72 and e9b657d), with the same
records and alerts.

## A storm on real processes

These attempts failed, and give no ratio.

- Three clusters side by side with a window of history each, three times. None finished in 370 s, and a
  bench was killed, we think for lack of memory.
- `adaptive` alone, in real time. Its check filled a heap of 20 GB with 15.6 million events, and we stopped it.
  Under the bench's collector an event takes over 1,300 bytes; under G1, 15 GB held 10.6 million.
- `adaptive` and `central` side by side, three sites each, on only six cores, which they saturated.
  Acknowledgements took up to 7 and 38 s, and alerts up to 44 and 291 s. The check found 48 and 110 late
  alerts and no other fault. They sent 5,767 and 30,044 bytes per 1,000 events: overload makes both plans dear.
- `central` alone, three sites on five cores, with a window of history. It had not caught up after 100 s of
  warm-up: it sent 30 records for each new event, and all 194 alerts were late, by minutes. That is more
  than the history holds, so snapshots were probably sent again and again. We did not confirm that.

## `central` in the simulator

It once seemed to hang on 2.2 million events. It is only slow: each event is coded and decoded for two lanes,
on one thread. At e9b657d, with 40 sites and the three example rules, it
took 158 to 198 s on ordinary, storm and hot traffic, and `even` took 92 s in the storm. All four gave
exactly the alerts of an independent evaluation (13, 98, 13 and 98).

## Earlier, from a cold start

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

## Earlier, warm and incomplete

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
At this size f3664c1 was no better than the baseline.
