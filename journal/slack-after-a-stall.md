# One fault made alerts late after a stall

This is open.

**Found by** a check of the promises on 18 real nodes, which shared eight cores. One alert took 2,039 ms, and the only fault was another site's cut.

**Cause.** The timings point to [slack](../docs/timing.md#pauses), which the coordinators earn when all nodes start at once. We did not read it off the nodes.

| in six scenarios | a killed coordinator was replaced after | a cut site was named after |
| --- | --- | --- |
| in the first 35 s, unless two faults overlapped | 750 to 850 ms | 1,220 to 1,660 ms |
| after 46 s | 380 to 480 ms | 700 to 740 ms |

A site gets the slack one and a half times, since the gateway waits for half of it before the probes begin.

**Test.** `SlackTest.soItHasIfASiteFailsAfterAShortStall` and its twin for a location are expected to fail. After a stall of 250 ms, their slowest alerts take 2,113 and 2,098 ms. With a warm standby, the location's loss keeps the 2 s.

**Why it stays.** Less slack would bring back [needless takeovers](busy-coordinator-loses-its-role.md), and name healthy sites as `unheard`, which is a wrong answer.
Probing during the gateway's half would win 200 ms, but a site on a busy machine would be named that much sooner. We did not try it.
