# A site that returned to a rule that it had missed

## How it showed

A rule went live while a site was away. When the site returned, there were two faults in turn.

- For up to 2 s the alerts of all rules named it as `unheard`, although their reports were complete. In ordeal seed 1051300924 that was 5.01 s after its cut had ended.
- Then the new rule lagged at all sites, until that site had gone through its cache. That held even for a new version of a rule that must never lag.

## Cause

A site was heard for all rules or for none, and a rule's watermark was the least of all heard sites.

## Fix

A site is now heard as soon as its reports are complete. It is *left out* for each rule that was put or went live while it was away, until it has caught up with that one (`ShardDispatcher.onReturned`).
That work is the backlog of its outage, so the rule's alerts may name it.

A key is first evaluated as if those sites were unheard (`EvaluationContext.withoutLeftOut`). If the others prove a match, and no known event of a site that is left out is in its window, the alert goes out on time.
Otherwise the key is evaluated as before, with all sites and as of the rule's watermark. So the site's own matches still come in order while it catches up, and do not pile up until it is done.
A revision follows once the watermark has passed the alert.

A rule that already lagged at the site before it left is not such a backlog, and names nobody. When the site left is known from the last beat that the log has of it.
At first that was taken from the checkpoints, whose beat for a site is where its replay begins, and can be far earlier. So after a takeover in the cut, the site was named for a rule that it had not missed.
That was found by the ordeal, seed 100077000029, and `MissedRuleTest.norIfTheCoordinatorsRestartWhileItIsAway` failed before its fix.

The checker now accepts such a name, but only for a version or filter that was brought in during that site's outage, and only while the ordeal throttles that site.

## Test

`LaggingRuleFaultsTest.aSiteThatHasSentAllItsReportsIsNotNamedThoughANewRuleLagsThere`, `LateAlertsTest.aSiteThatMissedANewRuleDelaysNoneOfItsMatchesElsewhere`, and the first test of `MissedRuleTest`,
which has takeovers in and after the cut. They failed before the fix. The other tests of `MissedRuleTest` guard what must still wait.

## Cost

Until the site has caught up, the rule shows as `lagging`, its keys are `pending`, and a key that other sites have spoken of is evaluated twice.

Who is left out is not in the log. If all coordinators restart after the site's return, or take over when only the events since its return are left, the rule lags at all sites for the rest, as it did before.
So does a key that is too costly for one turn.

## Lanes that begin anew
In seeds 2000447100134 and 2000447100056, the checker found a site named that had no fault. Each site had been away when a loss was accepted, which makes all lanes begin anew, and the ordeal throttled it.
So it was still working off what it had missed, just as for a rule that went live meanwhile. The checker knew only versions and filters as such beginnings.
It now knows the third, on the same terms: the site was away at that instant, and is still throttled.
