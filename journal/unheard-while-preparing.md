# A site that has returned is still named while it prepares a rule (open)

## How it showed

In ordeal seed 1051300924 an alert named a site as `unheard` 5.01 s after its cut had ended. The coordinators had been down for the first 2.7 s of those.

## Cause

A rule had gone live while the site was away, and lagged there. An owner keeps such a site unheard for up to 2 s after its reports are complete (`ReportReceiver.hasCaughtUp`), and the alerts of all rules name it meanwhile.
They are exact for the sites that they count, and a revision follows if the site took part.

## Fix

None was tried. Without the wait, the new rule would lag at all sites whenever one returns, so that a wrong name would be traded for late alerts. A fix has to let a site be unheard for one rule only.

## Test

`LaggingRuleFaultsTest.aSiteThatHasSentAllItsReportsIsNotNamedThoughANewRuleLagsThere` is expected to fail.
