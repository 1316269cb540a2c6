# A revision was made from a stale background result

A tester (a model) let two sites return a second apart after a takeover. Of 60 certain alerts, 25 were revised to as little as 0.81, and 24 were never revised.

## Cause

While the second site was away, the revision counted its events from the log, which keeps only the evidence of a certain alert. Such a revision keeps the alert's probability.
The site then returned during the evaluation. The result named the same unheard sites as the new context, none, and so was taken for one on all events.

## Fix

`WindowFetch` notes what each evaluation rests on: the unheard sites, those that it leaves out, those that it takes from the log, and the instant that it must reach.
It drops a background result if any of these has changed. That serves a key's status too, which had no such check. A question whose lane or version has gone is now asked anew.

A site that comes or goes during a costly revision costs one more evaluation.

## Test

`RevisionTest.aCostlyRevisionIsWorkedOutAnewIfASecondSiteReturnsMeanwhile`. Without the fix one case is revised to 0.58, and another not at all.
