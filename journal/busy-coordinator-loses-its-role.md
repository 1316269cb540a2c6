# A node that was only busy lost its roles

**Found by** `IdentityTest`, on a busy machine. With no fault, the active location changed three times in 21 s. In another run an append failed with "Leader stepped down", and an alert took 8.5 s.

## Causes
- **Elections fed on themselves.** A follower stood after 450 ms of silence, even if it had stood still itself. An election among busy members takes longer than that, so the next began before it had ended.
- **The alert log's leader stepped down by itself.** The library's lease of 1,350 ms runs from when it made a heartbeat, and we hold each back for up to 500 ms. So an idle leader had as little as 350 ms to spare.
- **Only repeated stalls earned a coordinator slack,** and only while they took a tenth of its time. Traces of real nodes show stalls of 300 to 500 ms that are many seconds apart, and shorter ones before them.
- **A voter gave up its shards when its disk had stalled for 500 ms.** On a shared disk all three did so at once, although no successor could have committed either.

## Fix
`Slack` now also counts a single stall of over 100 ms, as a warning. The members of both logs use it too (`Patience`), for their own stalls and for their leader's silences. [Timing](../docs/timing.md#pauses) has the figures.

That lease is 500 ms longer. A voter whose disk stalls now gives way only once committed entries have waited for it for 1 s, or after 5 s. Its own alerts do not wait meanwhile, as the two other disks commit them.

We ran three sites and three coordinators on two cores, beside three programs that spin, with two or three matches a second and no fault. Each row is one run.

| build | the programs spin | alerts | median | slowest | elections called |
| --- | --- | --- | --- | --- | --- |
| before | all for 60 s | 19 | 14 s | 29 s | over 50 in the first 25 s |
| a first form of the fix | for 120, 90 and 60 s | 162 | 1.4 s | 9 s | 3 |

With all but the longer lease, that cluster then kept its active location for ten minutes, beside two such programs and several runs of the tests. No site was named.
Of 1,186 alerts, 17 took over 2 s, and the slowest 8.4 s. One site had a run of elections when the programs began, and the alert log's leader stepped down once, which showed us the lease. When all links of an idle group were frozen, twelve times, its leader stepped down after 0.5 to 1.2 s, and with the longer lease after 1.2 to 2.0 s.

## Tests
`StallTest`, `PauseMonitorTest`, `PatienceTest`, and `SlowDiskTest.distantMembersStayInServiceWhileAllTheirDisksStallForUnderASecond`.

## Cost
For up to a minute after a stall, a real failure is noticed up to 400 ms later, and [a silent site up to 600 ms](slack-after-a-stall.md). A starved log replaces a dead leader after up to 2.3 s. The readers of a coordinator whose disk hangs wait half a second longer for its 503, and a leader that is cut off takes as much longer to step down.

## What is left
A first stall of over 300 to 400 ms, with no shorter one in the minute before, still moves the role (`StallTest.soDoesOneWhoseVeryFirstStallIsLong`, which is expected to fail).
No timeout can mend that. Until it ends, such a stall is the same as a pause that lasts, whose alert takes 1,753 ms in `SlackTest`. To sit out 600 ms would add 300.

On crowded cores, 5 MB of one key's wide events still moved the role, in two runs. In the one that we traced, the log's leader lost its lease, and then took its own link for broken, since the others said for another second that they heard a leader.
We suspect that large entries hold up the heartbeats behind them. Such a leader now stands again without any slack. We have not shown that this is enough, and no test has the case.
