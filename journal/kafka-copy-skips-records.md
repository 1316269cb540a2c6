# The copy to Kafka skipped records after the coordinators had run once without their volumes

## How it showed

An independent tester of the connectors stopped the coordinators while the copy was behind, let them run on empty folders, and put the volumes back. The records that had been waiting never reached the topic.

## Cause

The connector took every record for copied that was raised before the newest one that it had copied. After a detour through another log, that no longer holds.

## Fix

Beside its position, the connector keeps the runs of offsets that it has jumped over at the last 50 restores. If the log has a record in one of them, it goes on from there.

## Test

`KafkaBacklogTest.whatWasNotYetCopiedWhenAnotherLogStoodInIsCopiedAfterwards`, with a real broker.

## Cost

The metadata of the group's offset has a longer form after a restore.

## A log that stood in without a jump

A review found the same after [a rollback in place](coordinators-rolled-back-in-place.md), which uses offsets again. When the real log returned, the copy went on from the position that it had reached in the other. It skipped records, or repeated them.

The metadata now also has the offset and a checksum of the last record that was copied of each history, for up to 20 of them (`CopiedEnds`). A log that holds one of those records has been copied exactly that far.
That also ends the repeats after a second return to the log that stood in. It costs one read of the log for each history when a turn begins, and up to 600 bytes of metadata.
`KafkaBacklogTest.twoHistoriesWithTheSameOffsetsAreEachCopiedOnceHoweverTheyTakeTurns` fails without it.

The webhook needs no such check. Its position is in the alert log, and goes back with it. A voter that has applied lost entries starts anew, and forgets the position that it had in memory.

## What is left

At the rollback itself, the log holds none of those records. The copy then goes back to the first record that was raised after all that it has copied. An alert that was raised before that, and waited at a coordinator
which ran on through the rollback, can land on a reused offset ahead of it, and is skipped. No proposal is retried, so that takes a flood of alerts or a paused coordinator. If any witness has outlived the rollback, the topic gets its `gap` record.

Checksums of a few earlier records would only show a place before the parting, and the copy would then repeat records after every ordinary restore. Finding the exact place means reading the topic back. We built neither.
`KafkaBacklogTest.anAlertThatWaitedThroughARollbackIsCopiedFromAnOffsetThatIsUsedAgain` is expected to fail.
