# A fast wall clock made a site drop its events

It was found by the review of commit 6c9dd5b.

## How it showed

A cut-off site lost power, and one member or all booted with wall clocks two hours ahead. Acknowledged events were gone, with
no alert and no `gap`. After the link returned, new events were refused as too old.

## Cause

A member trusted its guess after 3 s, and closed beats by it. The log can't go back, and everything expires by its last beat.

## Fix

A site can't tell fast clocks from a long outage, so it now does what is right in both cases.

- **The log moves by proven time.** That is the last that a member's memory or the log itself shows, plus what its monotonic clock has counted since.
  A guess is used for `saved_at` and beats only if it is within 10 s of that. A new site begins no log on a guess.
- **Events are dated by the guess,** and are taken from an hour before the proven time to a minute after the latest of the members' guesses, or a day if all their wall clocks were set back. So an event can be dated far
  ahead of its `saved_at`, and `EventStore.firstDatedFrom` no longer assumes otherwise. Nor does `keptFromMs`, by which a rule is refused whose events have expired.
- **A leap ages nothing.** When the time is learned and lies ahead, the `Close` says how much of the step no monotonic clock vouches for, and
  every member adds that to the life of its batches. The alert log notes its own leaps of over an hour (`TimeLeaps`), and retention leaves them out.
- **A lead hears the others first,** for up to 2 s, unless the time is plain. Before that, a coordinator with a memory evaluates nothing. A proposal from
  wall clocks settles nothing in the log while it is open. A member does not take up one that is over a minute ahead of its own wall clock, and
  the lead takes it back if it is outvoted. It closes when a site has taken it up, or 6 s after a site came within reach.

## Test

`WrongWallClocksTest` boots members, coordinators or all with clocks that are fast or slow, and has a real outage of 80 minutes as the control.
`ClusterClockTest` has the proposals, `RetentionTest` a leap of 400 days, and `EventStoreTest` the events that expire before their site has learned the time.

## Cost

After a reboot, a cut-off site's `saved_at` is behind by the outage until the link returns, and if its wall clocks are wrong, it takes events that are up to a day ahead.
After an outage, events and records are kept longer by up to its length. Coordinators that have all rebooted can take 2 s longer to start, and
[are slow to activate a rule](no-activation-without-a-site.md) until a site is in reach. Batches and beats are a few bytes larger in a site's log.

## What is left

Events that a wrong guess has dated keep their wrong times. A member that replays a trimmed log does not know how far ahead of their saving the expired events were dated. If most of the machines that start first in a whole cluster boot with fast clocks, that is exactly what a longer
outage looks like, and the cluster must go on from there. It does not go back when the wall clocks are set right, since beats are closed and wall
clocks are not trusted. A test in `WrongWallClocksTest` shows this, and is expected to fail.

We tried believing wall clocks for at most 30 s beyond the proven time. That test then passed. But every real outage leaves cluster time behind for good, and `theVersionThatAnOverdueOneReplacesAnswersForAsLongAsItIsInForce` missed its alert.
A cut-off site whose clocks were set still did not know the time. So we did not keep it.
