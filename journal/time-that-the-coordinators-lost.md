# Coordinators lost time that the sites had kept

It was found by a developer while the fixes after 6c9dd5b were written and reviewed. Which one was not recorded.

## How it showed

In the simulator, all coordinators were frozen while the sites ran on. In another run all machines but those of a cut-off site booted with slow wall clocks.
Cluster time then stayed behind by the freeze or the outage, and the matches at the sites that had kept true time were not alerted on time.
After more than a minute of lost time, an event with a true `time` counts as too far ahead.

## Cause

Running coordinators never asked a site for the time, and a member went back to whatever a coordinator said. Its log can't go back, so it stood still.

## Fix

A running clock can lose time, but it does not gain a second. So the later of two is right, provided that it is honest.

- A member that would have to go back by over a second first objects, three times and a second apart.
- A coordinator asks all members for their time when one objects, when a report closes a beat of the future, or when its own wall clock steps ahead.
- It catches up with what most members of two sites say (`SitesAhead`), and tells all members to check their clocks. One site is enough if there is no other,
  or in the first hour after a start at which only wall clocks told the length of the outage. A member that has only another's word, or its log's, does not count.

## Test

`WrongWallClocksTest.coordinatorsThatWereAllFrozenCatchUpWithTheSites` and `aSiteThatKeptTrueTimeBringsItBackToAClusterThatBootedWithSlowClocks`.
`ClusterClockTest` has each way in which a check begins, and a member that lies.

## Cost

Nothing is sent while clocks agree. A check is one ping to each member, at most once a second. When the time catches up, each member answers 503 for a round trip.
Two stolen members of each of two sites can now move the time of running coordinators ahead, and so can two of one site in the cases in which one is enough.

## What is left

If fewer sites than that have kept the time, they go back after three seconds, and their alerts wait once, for as long as was lost.
To believe one site always would let two stolen members move the time. `WrongWallClocksTest.oneSiteThatRanOnBringsBackTheTimeThatAllOthersLostInAFreeze` shows this, and is expected to fail.

We tried believing one site. That test then passed, with the rest of its class. We did not keep it, since two stolen members could then expire every site's matches at any time. It also does nothing if all machines were frozen.
