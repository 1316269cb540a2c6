# A key that met a full disk never got its verdict

## How it showed

A key that was too large for the heap came while the coordinator's disk was full. The disk had room again five minutes later, but the key stayed pending, and its match would have ended in a `gap`.
Found by a review of the code that [puts such keys on the disk](keys-larger-than-the-heap.md).

## Cause

A paused key was tried again only if it could fit the heap. Nothing looked at the disk again, unless another large key happened to need it.

## Fix

While some key waits for the disk, the coordinator writes a trial page every 30 s (`MemoryBudget.hasRoomInStore`). Once that works, the paused keys fetch their events again.

## Test

`PausedKeyTest.theFloodGetsItsVerdictOnceTheDiskHasRoomAgain` failed before the fix. `PagedKeyTest` guards the same for a revision.

## Cost

If the disk has room for a page but not for the key, the sites send that flood again and again, with 30 s between the tries and at the pace of any flood.
