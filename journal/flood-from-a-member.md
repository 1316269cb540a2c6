# A site's member could fill the coordinators' memory

It was found by a developer while the fixes after 6c9dd5b were written and reviewed. Which one was not recorded.

## How it showed
In the simulator, a stolen follower pushed sound events of ever new keys. The active coordinator kept them all, at 80 times its budget. A real one would have run out of heap.
An honest site could do the same with the backlog of a cut.

## Cause
A coordinator that was short of memory only asked the sites to admit fewer events, and relied on them to do so. A key with undecided windows stayed on the heap however many there were.
Its count left out long keys, long terms and the work that is open, and laid a whole key on the site that had first spoken of it.

## Fix
An owner can't tell a stolen member from an honest backlog, so no step below loses a match. They set in one after another, at multiples of the budget.

| above | what happens |
| --- | --- |
| 1.25 | [Idle keys go to the disk](flood-over-many-keys.md). Keys that wait for an unheard site are *parked* (`KeySpiller`): closed with a note of their undecided ends, and opened again in turn or by their next statement. |
| 1.5 | So are keys that wait for a site which is heard. |
| 1.75 | Restatements are dropped (`SiteQuota`), counting what is still on its way to the shards. Their scan goes on from the same slot later. |
| 2 | Reports are dropped. They count as lost, so an honest site restates their keys, and one that floods on is left out as stalled. |

Parking and dropping apply only to the sites that hold the most, and a key counts for the site that has brought most of it. A site's messages are also dropped while it has 32 budgets on the disk,
and its heavy sources are refused from 16 on. Messages that wait for the alert log may take an eighth of the budget for each site. A survey of a rule that does not exist is no longer kept.

## Test
`StolenMemberTest.aFloodOfPushesStaysWithinTheHeap` and `aFloodThatComesFasterThanItCanBeSpilledIsDroppedAndHarmsNoOtherSite` failed before, and so did `LargeBacklogTest` for the windows that wait for a cut-off site.
Its other case checks that an honest backlog of 100,000 keys loses no match when reports and pages are dropped. The limits on the disk have no test.

## Cost
The alerts of parked keys are late, and a takeover replays the sites' mentions from the oldest of them. While a site's reports are dropped, other alerts wait for up to 5 s, as for any site that stalls.
Claims never expire, so a member that has filled its site's part of the disk with them keeps that site out until the coordinators are restarted.
