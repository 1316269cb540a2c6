# One flipped bit in an archive lost matches, or took a site down

Found by a tester (a model).

## How it showed
A bit was flipped in the `MANIFEST` of a running member's archives. In a record's length, it left that member with an empty archive after its next restart, so that it missed 5 of 5 matches as leader.
Elsewhere, neither that member nor one that was rebuilt from it could start.

## Cause
A running RocksDB never reads that file again, and a checkpoint copies it. The copy was never opened, so it replaced the last sound snapshot, with checksums that matched.

## Fix
`ArchiveStore` opens each copy, and requires its last write to be there. If that fails, the member starts anew within its process, as a coordinator does, from the last sound snapshot.
A snapshot that does not open, or [holds too little](archive-dropped-by-one-member.md), is replaced by a peer's.

A site's member used to set its whole log aside over a damaged snapshot. Two that did so at once counted as two lost disks. It now mends the snapshot alone, as a voter does, and keeps its log and its votes.

## Cost
One read-only open of the store for each trim, off the site's thread.

## Test
`ArchiveStoreTest` flips bits all over the `MANIFEST`. `RejectedMarkerTest` has two members mend at once. `NodeTest.aFlippedBitInAnyKindOfFileChangesNoAnswer` damages each kind of file in turn, at a member and at a coordinator.
