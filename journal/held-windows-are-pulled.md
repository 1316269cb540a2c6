# A held match was missing from the pending list

## How it showed
With no node failing, `/v1/pending` left out a match that waited for a cut-off site. That site had sent ten calls of a phone, and doubtful calls at another site then made the window a hit.
Found by the review of the code at the start of the round.

## Cause
Only a known event ends a window that can be listed. No verdict could follow for a held window, so its events were never pulled, and the calls that ended it stayed at their site under a claim.
A rule with `WAIT FOR ALL SITES` pulled only the first of a key's held hits.

## Fix
The heard sites are asked for all their events of the held windows that may be hits (`KeyEvaluation.pullHeld`). That pull gives way to any that an alert depends on.
A hot key is pulled only until one of its windows is listed, since no more than one is.

## Test
`SentEventsAreForgottenTest.aHeldMatchIsListed` and `PendingTest.eachHeldHitOfAWaitingRuleIsListed`.

## Cost
While a site is away, the keys that it has sent events of, and that may be hits, are watched at all other sites. Nothing changes while all sites are heard.
