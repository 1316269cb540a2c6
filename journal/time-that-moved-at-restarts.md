# Cluster time moved at restarts

It was found by a developer while the fixes after 6c9dd5b were written and reviewed. Which one was not recorded.

## How it showed

When all coordinators were restarted, cluster time stepped ahead by 160 ms. A site that had restarted while cut off stepped 150 ms more when its link returned.
Each step was within the tolerance, but such steps add up.

## Cause

By reading: a node that had just started took its first reading over its own exact memory, although the ping may have waited for a link or for cold code.

## Fix

Coordinators [keep to their own memories](false-time-from-a-member.md) if the sites agree with them. A slow reading moves a sure memory no further than it proves,
as was already so for a running clock.

## Test

`ClusterClockTest.aFirstReadingThatWaitedDoesNotMoveNodesThatRememberTheTime`.

## Cost

None known. A reading that took under 205 ms is still believed, and can be off by half of that until the next, 3 s later.
