# A fraud could hide under its own flood

It was found by the review of commit 6c9dd5b.

## How it showed

A window with more events of one key than a quarter of a coordinator's budget holds stayed pending for an hour, and then got a `gap` in place of its verdict.
So did the key's earlier windows that were still open, and the revisions of its alerts. The gap named every site with an event in those windows, even if none was a hit.
One phone could do that under `probe_then_pump`. Seeds 3, 292, 7089, 21000060, 21000093 and 1012001944 of the ordeal showed it.

## Cause

An evaluation needed all events of its windows in the heap, as objects and again as arrays. A key that outgrew its share had them dropped, and was never tried again.

## Fix

Such a key is now *paged*. `PagedEvents` cuts its events into pages of 256, in time order, and writes them to one scratch file. A late event is held beside its page until that is worth writing again.
The key's events are then a `PagedList`, an immutable list that reads a page when it is wanted. So the same code as for any key finds the first hit, holds windows for unheard sites, revises alerts and chooses evidence.

The evaluators see that the list is paged, and fold it in place of reading it into arrays:

| what | how |
| --- | --- |
| `COUNT`, `SUM` | one pass into the same distribution as ever (`PagedTotals`) |
| `COUNT(DISTINCT)` | one pass if the values are few, and else one for each range of their hashes that fits (`PagedGroups`) |
| a pattern, with or without `PERMUTE` | one pass, which keeps the weight of each state |
| steps that compare | as many partial matches in each pass as fit, and a bit for each event (`PagedLinks`) |
| a pattern's evidence | blocks of pages are eliminated until the rest fits |

A fold takes far longer than a slice of a pull does, so the next slices are asked for while it runs.

We did not fold the slices as they arrive. A window slides, a late event changes it, and the search for the first hit looks at many windows, so the sites would have had to send a flood many times over.

## Test

`PagedKeyTest` holds the alerts of nine kinds of rule against the reference, and plays a takeover, a cut, a revision and a flood that is most of an hour late. `PagedEvaluatorTest` compares folded windows with held ones under random rules.
`FloodingKeyTest.aKeyThatDoesNotFitStillGetsItsVerdict` and seed 3 in `OrdealTest` were marked as expected to fail, and now pass.

## Cost

- A coordinator writes some tens of bytes for each event of such a key to `scratch` in its data folder. A page that fails its checksum stops the node.
- Each window that the search looks at is folded anew, where a key in the heap shares that work between its windows. That delays only the key's own verdict.
- The heap still holds about a byte for each event: the index of the pages, and the bits of the filters.
- The events of such a window are not copied to the alert log when its alert leaves a site out. Its revision waits until one owner has heard all its sites.
- The file takes at most half of the disk's free space. Beyond that the key is [paused](matches-behind-a-flood.md) [until there is room](paused-key-after-a-full-disk.md), and the node's log says so.
