# A site was named although its reports kept coming

## How it showed
A site's leader stopped hearing the coordinators, while they still heard it. At the first pull, seconds later, the site was named as `unheard` for a moment.
Found by the ordeal, seeds 40000001006 and 200077000047.

## Cause
The probers give a site whose followers answer 600 ms to elect a leader. A deaf leader must first make sure that it is deaf, and its handover came a little later than that.

## Fix
The gateway does not give a site up for 2 s after an unanswered request, if the leader has gone on reporting and some member answers probes (`SiteSubscription.seemsDeaf`).
The successor gets another 400 ms, in which the probers hear of it. A site that is wholly cut off, even one way, is given up as soon as ever.

## Test
`BrokenLinkTest.aSiteWhoseLeaderHasLongBeenDeafIsNotNamed`, on six networks.

## Cost
None in those runs. If the handover fails, the matches that need a pull at that site wait up to a second longer. Others don't wait, since the site still closes its beats.
The matches that reveal the fault took 1.5 to 2.1 s, before and after, so one can still [be late](lateness-in-the-ordeal.md).
