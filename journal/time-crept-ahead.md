# Takeovers moved cluster time ahead

**Found by** a tester (a model), in [a run of two hours](gaps-in-a-long-run.md) with 149 faults. The acknowledgements' `saved_at` crept about 230 ms ahead of the wall clock, mostly in steps of 10 to 30 ms at the coordinators' faults.

**Cause.** A coordinator reads the time when it starts and when the lead changes, which is when both are busiest. A ping that waits on its way gives a time that is ahead by half of the wait.
The reader took that even over an exact memory. When it led next, all others followed it, and nothing ever takes the time back.

**Fix.** A coordinator knows how sure its clock is: by the round trip of the reading that it rests on, and by the drift that is possible since. It keeps that clock against a reading that is less sure, unless the reading proves it wrong.

**Test.** `ClusterClockTest.takeoversDoNotRatchetTheTimeForward`. Without the fix, twenty takeovers with pings that wait 50 ms move the time by 500 ms. Two further cases check that drift and a bad first reading are still mended.

**Cost.** After a start or a time as the lead, a standby mends a drift only once that could have reached half its round trip: after about half an hour at 150 ms, in place of ten minutes.

**What is left.** Cluster time follows monotonic clocks and not wall clocks, by design. So it still keeps their drift, and the error of a coordinator that has lost its disk and leads after only slow readings.
