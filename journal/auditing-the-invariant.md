# The ordeal missed bugs at the limits of a report

## How it showed

A site that withdrew its allowance skipped the key that filled a report, which is every 512th. Thousands of ordeal seeds had passed, since none has that many keys, and a breach of the invariant loses a match only now and then.

## Fix

- In every ordeal, each site's leader runs an `InvariantAudit` after every complete report. It weighs the unsent events of each key that has changed, from the raw events, against the announced ceiling.
- From seed 100,000,000,000 on, the ordeal draws the sites' `WorkLimits`: 1 to 8 items in a report, message or step, pages of 16 to 512 bytes, and slices of 2 to 128 events. Each rule also changes its strategy every 2 to 64 beats.
  Earlier seeds keep their workload. The coordinators' limits, and a site's limits on the answer for one key, are not drawn.

A site that needs a commit for every note can be late after a burst. Seeds 100000000013 and 100000000024 were, and were on time with the usual limits. So in this range CI accepts a late alert, and nothing else, and only if the same seed is on time with the usual limits.
In seed 100000000109 such a site was also named as `unheard`, again only with the tiny limits.

## Test

`OrdealTest.everyAnswerIsRightWhileSitesWorkInTinyPieces`. With the skipped key planted again, the audit caught it in one of those six seeds, where no other check did. It is `withdrawal-skips-a-key` in `tools/planted-bugs`.

## Cost

None in a real node, which has no audit and the usual limits.
