# Two cuts with a short return between them gave a needless gap

`NeedlessGapTest` showed it: two cuts of 35 minutes, 15 s apart, left a `gap` although every match was alerted.

## Cause

What a site's absence may have held up was forgotten only by timers. The log dropped its debt at the next minute's settling, and no sooner than 30 s after the return.
The ages of reported events were remembered for up to two minutes. The second cut inherited both.

## Fix

The shards' checkpoints prove what the timers only assumed: that nothing waits of all that was reported before some beat (`GapTracker.decidedBeat`). Ages are forgotten up to that beat,
and a site is settled as soon as that beat has passed its return. It costs one small entry in the log for each return.

At first only a site with a debt in the log was settled early. On real processes, a cut that the coordinators had slept through left none, and the gap came back. So a site that has not been settled for five minutes counts too.

## Returns before the next checkpoint, and cuts that overlap

A return of 4 s still added to the cut before it, and so did one while another site was away. There were three causes.

| cause | change |
| --- | --- |
| An absent site was charged with everything that any site had reported lately, including its own last backlog. | An owner that has all of the site's ceilings is told of each window that needs it. So it charges only those, and the time since the cut. |
| Only a site that was heard could be settled. | The checkpoints that are written during the second cut prove the first backlog decided just as well. The site is settled between 15 and 28 s into that cut. |
| Each owner copied the log's debt into its own, and would have logged it again. | The two are kept apart. |

`NeedlessGapTest` has both cases, and checks that a backlog which does wait for the other site keeps its gap, through a takeover too.

We first expected no gap for a backlog with a match while another site is away, and were wrong twice. Without `QUIET`, an unseen event of that site would make a further match.
With `QUIET` the alert leaves that site out, and owes a revision that expires. We had built a delay for pending windows until the next checkpoint by then, and dropped it, as it did not change that case.

## What is left

If the owner fails between the return and that settling, nobody knows that the backlog was decided, and the cuts add up. So they do while some rule lags, or if the site leaves again before it is complete.
