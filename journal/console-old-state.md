# Old state passed for the present

**Found by** a tester (a model). That was so for an open rule, an alert, the queue and the costs.

**Cause.** Each was read once.

**Fix.** Costs are renewed, and the others get a notice.

**Cost.** A call every 3 s for what is in sight.

**Test.** In `ConsoleMishapsTest`, `theQueueSaysThatItIsOutOfDate`, `aRevisionShowsOnItsOpenAlertAndInASearch` and `theRulesCostsAreKeptCurrent`.
