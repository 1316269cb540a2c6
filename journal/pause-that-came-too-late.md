# A pause that came too late made a rule lag again

## How it showed
In ordeal seed 1000000006, a site returned from a cut and caught up with a rule that it had missed. A moment later the rule lagged there again, and two of its alerts at other sites took 2.2 s.
Found by the ordeal, once new messages had shifted that seed's timing.

## Cause
A coordinator had asked the site to pause its backlog, and that request crossed the report that the backlog had ended. Every pause made a rule fall behind.
The site was no longer [left out](unheard-while-preparing.md) by then, so all sites waited for it.

## Fix
A pause says whether it is meant only for a backlog. A site that has none ignores such a pause.

## Test
`StalledRuleTest.aPauseForABacklogThatHasEndedDoesNotMakeTheRuleLagAgain`, and that seed in `OrdealTest`, which failed before the fix.

## Cost
One more flag in the request.
