# A verdict covered an alert that nobody saw

**Found by** a tester (a model). An alert joined an open case, and was closed as a false alarm with it.

**Cause.** A case's tag ignored its alerts.

**Fix.** The tag counts them, and the log refuses a verdict on another count. That needs feature level 12.

**Cost.** A case that gains alerts faster than it can be read has to be closed on the command line.

**Test.** In `ConsoleMishapsTest`, `aVerdictCoversNoUnseenAlert`.
