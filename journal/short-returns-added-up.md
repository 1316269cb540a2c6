# Two cuts with a short return between them gave a needless gap

`NeedlessGapTest` showed it: two cuts of 35 minutes, 15 s apart, left a `gap` although every match was alerted.

## Cause

What a site's absence may have held up was forgotten only by timers. The log dropped its debt at the next minute's settling, and no sooner than 30 s after the return.
The ages of reported events were remembered for up to two minutes. The second cut inherited both.

## Fix

The shards' checkpoints prove what the timers only assumed: that nothing waits of all that was reported before some beat (`GapTracker.decidedBeat`). Ages are forgotten up to that beat,
and a site is settled as soon as that beat has passed its return. It costs one small entry in the log for each return.

At first only a site with a debt in the log was settled early. On real processes, a cut that the coordinators had slept through left none, and the gap came back. So a site that has not been settled for five minutes counts too.

## What is left

A return that ends before the next checkpoints, which takes up to about 12 s, still adds to the cut before it. So does one while another site is away. The log then has no proof that the backlog was decided,
and a missing gap is worse than a needless one. `NeedlessGapTest` has the first as an expected failure.
