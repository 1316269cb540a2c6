# A verdict covered an alert that nobody saw

**Found by** a tester (a model). An alert joined an open case, and was closed as a false alarm with it.

**Cause.** A case's tag ignored its alerts.

**Fix.** The tag counts them, and the log refuses a verdict on another count. Below level 12 the coordinator that is asked makes that test, which leaves the moment until the commit open.

**Cost.** A case that gains alerts faster than it can be read has to be closed on the command line.

**Test.** In `ConsoleMishapsTest`, `aVerdictCoversNoUnseenAlert`.
