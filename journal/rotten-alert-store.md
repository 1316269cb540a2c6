# One rotten bit in the alert store spread to every coordinator

It was found by the review of commit 6c9dd5b.

## How it showed

One bit was flipped in a table file of the log's leader, and the two other voters were then rebuilt, one after the other. All three
had the damaged file, and no reader got past it.

## Cause

A snapshot's manifest had no checksum for files over 1 MB, since reading gigabytes for each snapshot is too dear. Mirrors' snapshots had
none at all. Nothing reread the store, whose table files are the snapshot's by hard links.

## Fix

- The manifest has a checksum of every file. A file keeps its first checksum for as long as snapshots link to it, so each is read once. RocksDB's
  own checksums are checked just after that, so damage is never taken for content. Each snapshot is also opened once, which checks its list of files.
- A file is checked by whoever sends it and by whoever receives it, for voters and for mirrors, and a voter checks its snapshot at each start.
- A `FileScrubber` rereads the store, and another the snapshot.
- A coordinator with a damaged store [starts anew within its process](full-disk-in-a-flush.md). A mirror then fetches a snapshot, and a voter loads its own.
- If that is damaged too, the `SnapshotMender` fetches another voter's. The voter keeps its log and its votes, so nothing is lost and no `gap` is
  needed. Setting all its files aside, as before, would have cost the entries that only it held, and the whole log if every voter did so.
- The fetched snapshot may lie beyond the end of the voter's log, where the leader goes on sending. The library refused such entries, so the leader searched backwards at one round trip
  for each entry, and for ever if its own log was untrimmed. A member now skips the entries that its snapshot has (`CommittedPrefix`).

If no voter has a sound snapshot, the damaged ones wait for the operator. They drop nothing, but nothing salvages their sound blocks.

## Test

`RottenSnapshotTest` and `OvertakenVoterTest.aVoterThatHasMendedItsSnapshotGoesOnFromThere` cover voters, `MirrorLogTest` mirrors, `RocksDbStoreTest` the scrub and the list of files, and
`NodeTest.aCoordinatorWhoseStoreRotsOrFailsRebuildsItAndRejoins` a whole node.

## Cost

A voter reads its whole snapshot when it starts, which takes 10 s for 10 GB on a disk that reads 1 GB a second. The two scrubs read up to 8 MB a second each.
A voter is out of service while it fetches a snapshot, and needs room for it beside the damaged one. The manifest's form has changed, and the voters have a new call.
