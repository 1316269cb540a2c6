# A pattern's alert lacked a step in its evidence

It was found by the review of commit 6c9dd5b.

## How it showed
After a takeover or a cut, alerts of `probe_then_pump` showed the two long calls but not the probe: 91 alerts in 13 runs on real processes.
The probability was right. Once the ordeal checked for it, it also showed in seeds 20, 29, 62, 64 and 68.

## Cause
A site sends a light event with only the columns that the rule reads, and such an event can't be shown. A coordinator made up for that
with one more pull, but only if it had not pulled the key just before. After a fault it nearly always had. That pull also brings only
the eight likeliest events of each step, which may lie in the wrong order.

## Fix
Before a pattern's alert is raised, its exhibits must hold a possible match. If they don't, the coordinator finds a match among the events
that it knows, and asks the sites for exactly those events in full (`Windows.unshownSteps`). It stops waiting for them after 2 s, since an alert
that shows too little is better than none.

The search for a match used to give up after 5 ms, and show the likeliest events of each step, which need not fit a comparison between steps. If they hold no match, it now goes on
under the verdict's own budget (`PatternEvidence.matchAmongFirst`), so such an alert can come later.

## Test
`EvidenceTest.aPatternsAlertShowsEachStep` and `aMatchIsShownEvenIfTheQuickSearchFindsNone`. The ordeal now demands that the evidence of every pattern is a possible match (`TruthCheck`).

## Cost
An alert that would have lacked a step comes one round trip later, and costs a request and a few events. Other alerts are not affected.
