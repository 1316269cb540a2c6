# A checkpoint of the alert store lacked its latest writes

Found by [the first long upload of a list](lists.md#what-failed).

## How it showed
12 of 223 checkpoints that were taken just after an automatic flush lacked a few writes.

## Cause
RocksDB's `AtomicFlushMemTables` waits until each column family has flushed up to some buffer number. In the source that we read, it takes the families from a vector and their numbers from an unordered map, so they can be paired wrongly.
If a family that has been flushed often gets the low number of another, the wait ends with the flush that was already under way. The checkpoint then holds whole batches, but not the last ones.

This predicts the case: write to the family with the higher numbers just as another's buffer is full. The first checkpoint then lacked that write in 5 of 5 rounds.

## Fix
Each checkpoint is opened, and made again if it lacks the last write. The archives have one column family, so nothing can be paired wrongly there.

## Cost
A second checkpoint in that case.

## Test
`RocksDbStoreTest.aSnapshotTakenDuringAFlushHoldsTheLatestWrite`.
