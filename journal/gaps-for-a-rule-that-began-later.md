# Healthy sites got gaps for a rule that had not begun

## How it showed
A window waited for a cut-off site until it expired. The log rightly got a `gap` for that site, but also one for every other site that knew the key. Found by the ordeal, seed 77000015.
Likewise, a takeover while a young rule lagged left gaps at healthy sites, for times long before that rule (seeds 200077000044 and 200579000007).

## Cause
A pending window that also waits for a lagging rule is owed a gap by all its sites. Any lagging rule of the lane counted for that, even one that became live after the window had ended.

A lagging rule also keeps its sites from being settled. A new owner asks each site for its oldest unsettled event, and owes a gap if that has expired. But a late event from before
the rule's start had long been judged by every rule that it matters to.

## Fix
A lagging rule counts only for the ends that it answers for (`EvaluationContext.endsOfLaggingRules`). For a site that only such rules hold back,
`Command.Settled` names the first end that can still be open, and `GapTracker` owes nothing before it.

## Test
`LaggingRuleFaultsTest.aWindowFromBeforeTheRuleGetsAGapOnlyForTheSiteThatItWaitsFor` and `aTakeoverWhileARuleLagsLeavesNoGapForTimesBeforeThatRule`.

## Cost
The `Settled` command has a new form, which takes a few more bytes for each site while a rule lags.
