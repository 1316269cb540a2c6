# A flooding key was not listed under a rule with a small claim

## How it showed
A key's verdict under one rule took 15 s, and `/v1/pending` listed the key only under its other rules. Found by the ordeal, seed 82000003.

## Cause
A site paces all its answers for a key that floods. The coordinator took a wait for such a one only if the key was large, or its ceiling under that rule was unlimited.
A rule that counts sites, or that gives the events little weight, has only a small claim on them.

## Fix
The list no longer depends on why a pull is slow. A key is listed as `evaluating` under each rule whose urgent pulls have gone on for a second (`PendingWindowScan.awaitsSlowPull`),
unless that rule lags, which its status says.

## Test
`SlowKeyListingTest.whileItsSiteSendsSlicesUnderASmallClaim`.

## Cost
A key whose pull is held up by a fault can be listed as `evaluating` for a moment, although it does not flood.

## After a takeover
For about a second after a takeover, the list could lack a flooding key whose verdicts were overdue, since only the last owner knew how long they had waited.
Found by the ordeal, seed 300592000003. A page now waits for the urgent keys that are being looked up, and for their first pulls, and lists those that take over a second.
That can make a page a second slower just after a takeover. The test is `SlowKeyListingTest.inTheFirstSecondAfterATakeover`.
