# A coordinator that is only busy loses its role

**This bug is open.**

**Found by** `IdentityTest`, on a busy machine. With no fault, the active location changed three times in 21 s, and alerts took up to 3.4 s.

**A cause.** Heartbeats have their own thread, but that too must wait for a core. Others take a coordinator for dead after 400 ms of silence. `PauseMonitor` lengthens that only after repeated stalls, and the extra time fades by 100 ms a second. So the first stall of a burst has no allowance: in the simulator, one of about 380 ms moved the role.

**The alert log's leader loses its role too,** which no test shows, as the simulator only models that election. In one run of `IdentityTest` on two cores, the active location stayed, but an append failed with "Leader stepped down". An election followed, and an alert took 8.5 s. We did not trace why the leader stepped down. A second such run had late alerts, although no coordinator logged a change of roles.

**Test.** `StallTest.aCoordinatorThatIsOnlyBusyKeepsItsRoleFromTheFirstStall` is expected to fail. Its stalls last up to 600 ms. With up to 200 ms, the role stays and every alert is on time (`shortWaitsForACoreMoveNoRoleAndDelayNoAlert`).
