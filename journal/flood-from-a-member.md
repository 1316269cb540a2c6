# A site's member can fill the coordinators' memory

This is still open.

## How it showed
In the simulator, a stolen follower pushed sound events of ever new keys. The active coordinator kept them all, far beyond its budget. A real one would run out of heap.

## Cause
A coordinator that is short of memory only asks the sites to admit fewer events. It relies on them to do so.

## Fix
There is none yet, and we have not tried one. An owner could drop the reports of a site that holds far more than its share, and leave that site out.
But an honest site that returns with a backlog can look the same, and must be heard in full.

## Test
`StolenMemberTest.aFloodOfPushesStaysWithinTheHeap` is expected to fail.

## Cost
None.
