# After a long SETTLE, a cut of minutes turned a match into a gap

A tester (a model) cut a site off for eight minutes, just as a window with `SETTLE 1 HOUR` fell due. The match got a `gap` and no alert.

## Cause

Every window was evaluated, and its events kept, until 66 minutes after its end. Such a window had used an hour of that before anyone could judge it.

## Fix

From feature level 13, a rule with a `SETTLE` of over five minutes gets a lane with that much *grace* (`LaneSpec.graceMs`). The lane's horizon, its events and claims at the sites, and its retired versions all last longer by as much.
The log remembers the ends of all alerts for an hour more, as it refuses an alert that it might have forgotten.

The grace is a part of the lane, and never changes. Had it followed from the lane's members or from the level, a horizon could move back over events that a site had dropped, and under `SETTLE` a missing event makes a false alert.
A site that opens such a lane late says what it lacks, as for any other.

A window that waits for a site counts in that site's debt by when it falls due, so that all debts expire alike (`GapTracker`). The gap of its rule reaches back by the grace (`AnsweredWindows.heldBack`).

`LongSettleTest` has a cut, a cut with restarts and an outage of the coordinators, of 55 and of 75 minutes, for a rule in force and a deleted one.

## Cost

Sites keep all their events for up to an hour more, which under `SETTLE 1 HOUR` and a window of an hour is half as many again. Such a rule no longer shares its index and its claims with rules of another `SETTLE`.
A version that was put below level 13 gets the grace only when it is next edited.
