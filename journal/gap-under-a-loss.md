# A site's gap for lost events stood in for later gaps

## How it showed
It was found in a review, and reproduced in the simulator. A site's loss was accepted, and the site was then cut off. A match of a rule with `WAIT FOR ALL SITES` at another site expired while it was held.
The log got no record of that. Likewise, a site's second loss or its removal got no `gap` if the first one's span still covered it, which takes a rule with a long window that is deleted in between.

## Cause
The log leaves out a site's gap that lies within its last one. A gap for lost events reaches from an hour before the loss to a window's length after it, so it covered the later ones.
But it tells only of the site's own lost events, and the [gap of a waiting rule](gap-of-a-rule-that-waits.md) is written only along with a new gap of the site.

## Fix
A gap now stands for later ones only as far as its windows were an hour old when it was written (`AlertLogStateMachine.hasGap`).

## Test
`HeldMatchesExpireTest.soItDoesIfTheSiteHasAGapForLostEventsAlready` and `RulebookTest.eachLossOfASiteGetsAGapThoughAnEarlierOneCoversIt`.

## Cost
A site's gaps can overlap. The same entries of the log now give other records, so the data format is 8 and the link format 16.
