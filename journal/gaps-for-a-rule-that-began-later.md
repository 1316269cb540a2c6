# Healthy sites got gaps for a rule that had not begun

## How it showed
A window waited for a cut-off site until it expired. The log rightly got a `gap` for that site, but also one for every other site that knew the key. Found by the ordeal, seed 77000015.

## Cause
A pending window that also waits for a lagging rule is owed a gap by all its sites. Any lagging rule of the lane counted for that, even one that became live after the window had ended.

## Fix
A lagging rule counts only for the ends that it answers for (`EvaluationContext.endsOfLaggingRules`).

## Test
`LaggingRuleFaultsTest.aWindowFromBeforeTheRuleGetsAGapOnlyForTheSiteThatItWaitsFor`.

## Cost
None.
