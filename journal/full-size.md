# The full size

400 sites of three members, 30 million phones, 2 million events a second and all three example rules,
on 99 virtual machines. It ran twice. The second run gave right answers, but not all of them in time.

72 machines of 8 cores held about 17 members each, and three small ones held the site that was cut off.
24 coordinators had 4 cores each, in three teams. Round trips were 20 to 150 ms. Bandwidth could be capped
only for a whole machine, at 6 Mbit/s to each location, so one busy site could pass its 1 Mbit/s. The
storm had the longer turn that `field-test.md` tells of. `docs/field-test.md` has the commands.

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

## What we don't know

We ran out of time to find the stall's cause. It came three minutes into the storm. Site machines were
fully busy and slow to acknowledge, links carried three times their bytes, and the role changed teams
twice in 4 s. The standby's memory grew to 7 GB. All that fits a change of lane, in which every site
indexes its window again and sends its claims anew, as in the rehearsal. Sites have since learned to do
that in steps (`site-memory-and-cpu.md`), which has not run at this size.

Next we would spread a change of lane over the sites in time, and send a new standby's snapshots recent
first. `central` has not run at this size, so the ratio to it rests on the smaller runs in `baseline.md`.
