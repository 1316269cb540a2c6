# Deleting a lagging rule dropped fresh matches

It was found by the review of commit 6c9dd5b.

## How it showed

A rule that lagged was deleted. Ten seconds later its backlog was dropped, with matches that were only seconds old, and a `gap` record reached back up to 67 minutes.
A costly verdict of a deleted rule was given up in the same way. The checker took those gaps in place of the alerts, so the ordeal passed (seeds 21000008 and 21000195).

## Cause

It was meant so, to let an operator end a harmful rule's cost at once. But a match that was complete while its rule was live is owed an alert, and a `gap` may stand only for what expired first.

## Fix

A deleted version is now treated like a replaced one. Its backlog is worked off at the pace of a lagging rule, after all other work. `RuleSupervisor` and `DeletedRuleGaps` give it up
only an hour after its end, when its last window has expired.

## Test

`LaggingRuleTest.deletingItLosesNoMatchAndHoldsUpNoOtherRule`, `aDeletedRulesBacklogOutlivesTheSitesLeaderAndTheCoordinators` and `aDeletedRuleLeavesAGapOnlyOnceItsBacklogHasExpired`,
and `CostlyVerdictTest.aDeletedRuleStillGivesAVerdictThatTakesMinutes` and `aGapStandsForAVerdictOfADeletedRuleThatExpiresFirst`. All five failed before the fix.

## Cost

Deleting a rule no longer ends its alerts, bytes and work within ten seconds. They go on until its backlog is done, for at most an hour, and the rule is not listed meanwhile.

A rule that lags stays paused while a coordinator is short of memory, whether it was deleted or not, and its own open keys count toward that memory. With a budget of 60 KB, the last 57 of 1,500 matches
waited until they expired, and got the `gap`. Promise 6 allows that, but more heap would have saved them.
