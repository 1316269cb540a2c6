# A coordinator that is only busy loses its role

**This bug is open.**

**Found by** `IdentityTest`, on a busy machine. With no fault, the active location changed three times in 21 s, and alerts took up to 3.4 s.

**A cause.** Heartbeats have their own thread, but that too must wait for a core. Others take a coordinator for dead after 400 ms of silence. `PauseMonitor` lengthens that only after repeated stalls, and the extra time fades by 100 ms a second. So the first stall of a burst has no allowance: in the simulator, one of about 380 ms moved the role.

That need not be the only cause. On the real nodes the alert log's leader changed too, and the simulator only models that election.

**Test.** `StallTest.aCoordinatorThatIsOnlyBusyKeepsItsRoleFromTheFirstStall` is expected to fail. Its stalls last up to 600 ms. With up to 200 ms, the role stays and every alert is on time (`shortWaitsForACoreMoveNoRoleAndDelayNoAlert`).
