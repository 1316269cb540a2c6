# The baseline

The baseline is commit **0ed5cb3**, the first in which real processes, all plans, `reference`, `simulate`,
`bench` and `demo` worked. The README came later. The adaptive plan was already in it, so the textbook
filter is its `even` plan, not the commit as a whole.

## Warm

Measured on a quiet machine of 32 cores, three runs of each commit in turn. The three plans ran side by
side, on ten cores each. The load and the check were f3664c1's for both.

    export INSITU_NODE_JAVA_OPTIONS=-XX:TieredStopAtLevel=4
    ./insitu cluster up --dir run --sites 4 --plan PLAN --rules examples/main-rule.sql
    ./insitu bench --dir run --history 600 --warm-up 15 --seconds 40 --frauds 20

That is the main rule at 5,000 events a second a site. Each figure is the median, with the worst in
brackets. Bytes are for 1,000 events, with TLS and headers. Each run checked 13 million events and 192
alerts, of which it timed 9.

| plan | commit | bytes on sites' links | bytes among coordinators | acknowledgement p99 (ms) | alert p50 (ms) | slowest alert (ms) | events a core-second | promises broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `even` | 0ed5cb3 | 110 (121) | 253 (254) | 23 (30) | 305 (409) | 639 (660) | 9,090 (8,256) | 0 |
| `even` | f3664c1 | 97 (98) | 249 (255) | 19 (19) | 354 (358) | 595 (704) | 9,442 (9,159) | 0 |
| `adaptive` | 0ed5cb3 | 100 (101) | 250 (266) | 19 (27) | 647 (706) | 787 (824) | 9,360 (8,528) | 0 |
| `adaptive` | f3664c1 | 97 (100) | 250 (251) | 18 (19) | 652 (657) | 749 (759) | 9,454 (9,221) | 0 |

No difference between the commits is clearly larger than the spread. Nor can four sites tell `even` from
`adaptive`: a quarter of the threshold is an ample share, and nearly all bytes are upkeep. The plans part
at hundreds of sites, which [who-holds-the-slack.md](who-holds-the-slack.md) simulates. We stopped at four
because the bench keeps every event in memory. What coordinators say to each other is about 5,000 bytes a
second here, and weighs so much only because there are so few events to share it.

**`central` failed all six warm runs, at both commits.** Four did not finish within 280 s. The other two
raised none of the 192 alerts, and sent 175,006 (0ed5cb3) and 136,751 (f3664c1) bytes on the sites' links.
A window is 12 million events, and a local cluster gives a coordinator 2 GB of heap. In a repeat one died
for lack of memory. We take that to be the cause, but did not try a larger heap.

## `central`, cold

So it was measured from a cold start, alone on the same kind of machine, again three runs of each commit
in turn: the same commands without the variable, with `--warm-up 8 --seconds 20 --frauds 30` and no
history. Processor time includes the compilers' warming up. Each run timed 11 alerts.

| plan | commit | bytes on sites' links | bytes among coordinators | acknowledgement p99 (ms) | alert p50 (ms) | slowest alert (ms) | events a core-second | promises broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `central` | 0ed5cb3 | 3,970 (3,971) | 266 (267) | 33 (34) | 500 (524) | 658 (697) | 5,461 (5,420) | 0 |
| `central` | 480df78 | 3,968 (3,969) | 266 (266) | 39 (40) | 421 (505) | 657 (718) | 5,095 (4,846) | 0 |

At 4,237 bytes in all in the worst run, `central` is under its aim of 6,000 for 1,000 events, for as long
as its coordinators can hold what they are sent. The later commit takes 7% more processor time here.

## `central`, warm, with more heap

We then ran the warm commands twice at 8b0e47c, which packs a coordinator's events, with `-Xmx10g` added
to the variable. No alert was missed in either. In the first, the history's backlog was still draining
when measuring began: 157 of 192 alerts were late, by tens of seconds, and 1,000 events cost 15,481 bytes.
The second had `--warm-up 60`, cost 4,906 bytes and broke no promise. We don't know why its history's
alerts were on time, as the warm-up comes after them. The 2 GB heap was not tried again.
