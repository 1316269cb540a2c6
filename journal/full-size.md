# The full size

400 sites of three members, 30 million phones, 2 million events a second and all three example rules,
on 99 virtual machines. It ran three times. The last run kept every promise through a cold start, ordinary
traffic and a storm's first window. Then, at over 2,000 alerts a second and under faults, some were late.

72 machines of 8 cores held about 17 members each, and three small ones held the site that was cut off.
24 coordinators had 4 cores each, in three teams. Round trips were 20 to 150 ms. Bandwidth could be capped
only for a whole machine, at 6 Mbit/s to each location, so one busy site could pass its 1 Mbit/s. In the
first two runs the storm had the longer turn that `field-test.md` tells of. `docs/field-test.md` has the commands.

## The first run collapsed

Commit 83d5476 never raised an alert, and we stopped it after four minutes. A cold start makes 30 million
claims at once. Teammates' pulses queued behind them, so the teams took the role from each other. Each
change meant snapshots and a scan of all keys, which delayed the pulses further. Sites also gave up
filtering, as they measured its cost from when the lane opened, not from its first event. No rehearsal
had been large enough to fill those queues.

Since cd0fa29 any message is a sign of life, a busy coordinator is not taken for a paused one, a gateway
waits for congested teammates, and a plain claim takes a fast path.

## The second run

Commit cd0fa29, 20 minutes, one run. Bytes are on the wire per 1,000 events, with headers, TLS, the
standby's copy and the coordinators' own traffic.

| seconds | what happened | bytes | alerts p50 / max | slowest acknowledgement |
| --- | --- | --- | --- | --- |
| 0 to 180 | cold start | 575 | 545 / 1,092 ms | 14.1 s |
| 180 to 600 | the first window fills | 129 | 542 / 1,086 ms | 0.6 s |
| 600 to 690 | **ordinary** | **125** | 533 / 1,031 ms | 0.6 s |
| 690 to 810 | a 5% storm sets in | 272 to 298 | 522 / 1,146 ms | 0.6 s |
| 810 to 870 | | 511 | 527 / 1,168 ms | 0.6 s |
| 870 to 930 | **a stall** | 1,067 | 586 ms / **55 s** | 6.6 s |
| 930 to 990 | **the stall ends** | 1,923 | 14 s / **51 s** | 10.3 s |
| 990 to 1,080 | storm; a site's leader is killed | about 630 | 635 / 1,269 ms | 0.6 s |
| 1,080 to 1,165 | a hot number; a site is cut off for 20 s | 656 | 714 / 1,539 ms | 0.6 s |
| 1,165 to 1,200 | an active coordinator is killed | 5,590 | 819 / **3,372 ms** | 0.4 s |

Where a row joins steps, p50 is the highest of theirs. On ordinary traffic, 1,000 events cost 17.8 records
and 0.47 frames, and the busiest link's peak second was 9.7 kB. It was 154 kB in the cold start, 122 kB in
the storm and 172 kB after the coordinator's death. The storm's first window outlasted the run.

All 2.4 billion events were checked against the reference, and 12 million were read back. Of 30,722
records none was false or repeated, and no hit was missed. But two promises were broken:

- **1,080 times an alert was late,** in the stall and after the coordinator's death.
- **Statuses named healthy sites as unreachable,** 243,540 times over all coordinators and rules. The
  first were in the cold start. We did not sort the rest by time.

We took the stall for a change of lane. [It was not](changing-lanes.md).

## Two rehearsals at an eighth

50 sites on 9 machines give one coordinator the load that each of eight has at full size. We should have run this
before the first two: it costs a twelfth as much, and shows most of what they showed.

The first (e9b657d) had 1,856 late alerts, after up to 4.4 s. Each unplanned takeover followed a collection of 0.7 to 1.9 s
in which the heap grew. We had touched a third of it at the start, but the collector gave that back within seconds.
It also had 890 alerts a second that came from [clock noise](cluster-time.md#noise-is-left-alone).

The second (17b8481, teams of two) broke no promise in 186 million events and 52,469 alerts, through a hot number and both
kills. But its slowest alert took 1,999 ms, so it had no margin: a repeat at 7376167 had 13 late alerts, the slowest 2,351 ms.

## The third run

Commit 5eccb74, 24 minutes, one run, with the storm's original turn. Members ran without the optimizing compiler.

    ./insitu field run $HERE --start … --storm-at 690 --hot-at 1320 --seconds 1445 --kill 1345=s3 --kill 1405=coordinator

| seconds | what happened | bytes | records | frames | busiest link's second | alerts a second | alerts p50 / max |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0 to 180 | cold start | 440 | 184 | 0.49 | 60 kB | 1.4 | 637 / 1,204 ms |
| 180 to 600 | the first window fills | 99 | 22.3 | 0.45 | 14 kB | 8 | 590 / 1,178 ms |
| 600 to 690 | **ordinary** | **90** | 17.3 | 0.47 | 9 kB | 9 | 615 / 1,174 ms |
| 690 to 870 | a 5% storm sets in | 359 | 40.1 | 1.38 | 13 kB | 10 | 610 / 1,238 ms |
| 870 to 1,140 | | 708 | 59.6 | 3.87 | 13 kB | 14 | 625 / 1,257 ms |
| 1,140 to 1,290 | its fourth calls | 825 | 85.1 | 2.67 | 17 kB | 370 | 725 / 1,645 ms |
| 1,290 to 1,320 | its fifth calls | 1,505 | 126 | 3.23 | 50 kB | 2,150 | 789 / 1,884 ms |
| 1,320 to 1,345 | a number dialed by 100,000 phones | 1,548 | 130 | 3.43 | 44 kB | 2,150 | 789 / **2,220 ms** |
| 1,345 to 1,370 | a site's leader is killed | 1,555 | 129 | 3.50 | 43 kB | 2,160 | 806 / **2,014 ms** |
| 1,370 to 1,405 | a site is cut off for 20 s | 1,565 | 128 | 3.56 | 102 kB | 2,120 | 854 / **3,109 ms** |
| 1,405 to 1,415 | the judging lead is killed | 3,697 | 588 | 5.17 | 68 kB | 2,980 | 975 / **3,035 ms** |
| 1,415 to 1,445 | a new standby fetches snapshots | 6,381 | 1,072 | 5.10 | 124 kB | 3,330 | 835 / **2,528 ms** |

The 3,109 ms is of a match that was completed in the five seconds before the kill. The coordinators' interfaces carried 0.98 to
1.01 times the bytes that we counted. The busiest link's count leaves out datagrams, and stayed under 1 Mbit/s without them.
The slowest acknowledgement took 860 ms, and p99 was at most 126 ms. The role changed teams only at the kill.

All 2.9 billion events were checked, and 14.5 million read back. Of 443,308 records none was false or repeated, no hit
was missed, and none of 205,836 statuses was wrong. The check reported two things:

- **1,064 alerts were late,** by up to 1.1 s, all after second 1,320.
- **The logs' readers had not all reached the end** 15 s after the load, though they agreed at every offset that they had read.
  Seven were at the killed lead's mirrors, which had only just come back. Five were in the new standby's team, up to 80,000
  records behind, with its cores full of snapshots. We can't tell whether those mirrors or their readers lagged.

## Why so many alerts

The storm is meant to stay just under the threshold. But its calls are exactly a quarter of a window apart, so a sender's
shift that has fallen by a millisecond in ten minutes puts five in one window, and that is a true match. A fifth of its phones
became one. So the run ended with 250 times the usual rate of alerts, and two fifths of its bytes were the alert log's. We did
not find which shifts moved; the rate rose by half at the takeover, so readings of cluster time are one cause.

We left the workload alone, as a real flood of matches would look the same. It does mean that the storm's steady cost was not
measured here, and that the faults met coordinators that already used over half a core each.

## What we would try next

1. Judge first the keys that are nearest their deadline, and serve readers off the core thread.
2. Keep a new standby's snapshots back while the judges are busy, and send only what is recent at first.
3. Estimate the drift between clocks, so that cluster time never steps.
