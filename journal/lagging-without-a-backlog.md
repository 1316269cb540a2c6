# Rules said `lagging` that had no backlog

Both cases came with [the fix that lets a backlog show in a rule's status](listing-under-a-backlog.md).

## How it showed

1. The promise check saw a standard rule lag in three runs. We read the records of two. In one, 23 alerts came up to 1.3 s after they were due. The rule began to lag 0.3 s after the last of them, and did so for 21 s.
   In the other, the loading of ten minutes of history had delayed alerts by up to 7.5 s. The rule still lagged 6 s after the last of those.
   In a later check, rules lagged although every alert was on time after a restart of all coordinators. They also did after a cut of 76 s, whose matches are not due within 5 s.
2. An independent tester saw a rule lag that read none of the events of the backlog.

## Cause

1. Eight alerts made a rule lag as soon as they were late by any amount, whereas every other lag is shown only from 2 s on. The status was then kept for 5 s after the work was done,
   because a change of a site's leader can hide that site's backlog for a moment. The coordinator's own backlog can't be hidden that way.
2. Keys that were parked for want of heap counted against all rules of their lane.

## Fix

1. After a takeover or a site's return, alerts count only if they come 2 s after they were due (`LateBacklogs`). Those that an outage of over a minute has held back are due after a minute, as in the lab's checker.
   A lag that was only the lead's own backlog ends with that backlog, [unless it has teammates](lead-ended-a-teammates-lag.md) (`RuleSupervisor`).
2. Parked keys count only against the rules that some parked key was in doubt about (`OverdueKeys`).

## Test

`ListedBacklogTest.aRuleDoesNotLagOnceItsBacklogIsWorkedOff`, `aRuleDoesNotLagForAlertsThatAreOnTimeAfterAllCoordinatorsWereDown` and `aRuleThatReadsNoneOfTheEventsDoesNotLagWithTheBacklog`.

## Cost

After a return, a backlog shows in the status 2 s later than it did. After an outage of over a minute it may show only in the pending list for the first minute, unless the heap is short. Keys that were parked before their lookups make a rule lag only once its alerts come late.

## What is left

The status follows the work by two or three seconds, at its start and at its end. It also stays until the whole replay is done, as any key of that may be a match.
Its start can't be exact. A coordinator learns of a backlog a beat and a trip after the site has it, so to say `lagging` at the instant when an alert is late, it must say so for backlogs that then end in time, as in the first case above.
Its end waits for the reason given under the cause. (`LaggingRuleTest.itIsLiveAsSoonAsItsLastAlertIsOut`)
A standard rule whose alerts really are seconds late, as [in a storm on few cores](held-matches-after-a-takeover.md#what-is-still-open), still says `lagging`. The cure for that is to make those alerts come on time.
