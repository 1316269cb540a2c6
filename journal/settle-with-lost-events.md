# False alerts under `SETTLE` after a loss or a removal

A tester (a model) ran a rule that asks for a use without its bill. After `force-vote` at the site with the bills, 20 of 20 honest keys were alerted, though their windows had been judged before. Removing that site as the guide said gave a false alert too.

## Cause

Both make the coordinators evaluate windows anew. That is safe only if a missing event can't make a match. The guide's wait also left out `SETTLE`.

## Fix

`ShardEnvironment.judgedBy` says which ends a version gives a verdict on. Under `SETTLE` it leaves out the windows that began before the last loss or the removal of a site that the rule covers.
That site's gap already spans them. Evaluation, the pending list and a key's status all ask it.

A second tester (a model) found that this first fix also silenced a `FROM NOW` rule that was put afterwards, for its whole window. Such a rule counts no lost event.
It now gives its verdicts and does not name the site, and from feature level 12 on it does not prolong the site's gap.

## Cost and limits

Such a rule is silent for one `WITHIN` after a loss or a removal, even if the site had been idle: no coordinator can know what it saved after its last report.
A log that starts empty has forgotten when a site left, so the same then follows its own loss.

A lost event may have been dated up to a minute ahead, and so lie in a window that began after the loss. Such windows are judged, since otherwise each loss would cost a further minute of true alerts. The gap covers them, and after a removal their alerts name the site.
The ordeal's senders do date events ahead, so its seeds 2000800010041, 2000800010145 and 2000800020045 show this. In each alert that we traced there, the missing events were of that kind. The checker has no excuse for it.

A list's first filling also has windows judged again. We left that: no event is missing, and the first version is defined to stand for earlier events.

## Test

`SettleWithLostEventsTest` has an upper bound, `NOT` and `STRICT`, judged before or after a loss or a removal. All twelve cases raise a false alert without the fix.
