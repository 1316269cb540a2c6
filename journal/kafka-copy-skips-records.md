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

## An alert that waited through a rollback

At the rollback itself, the log holds none of those records. The copy then went back to the first record that was raised after all that it had copied. An alert that was raised before that, and had waited at a coordinator
which ran on, could land on a reused offset ahead of it, and was skipped.

Checksums of a few earlier records would only show a place before the parting, and the copy would repeat records after every ordinary restore. So it now reads each partition of the topic backwards, until it meets a record that the log has too (`TopicTail`).
It compares the offset, the times, the rule and the key, and not the JSON, which a later version may render otherwise. That made the runs of jumped offsets needless, and they are gone.
The time remains as the last resort, for a topic that the coordinators may not read, or from which Kafka has deleted all shared records.

`KafkaBacklogTest.anAlertThatWaitedThroughARollbackIsCopiedFromAnOffsetThatIsUsedAgain` and `aRollbackFarBehindTheTopicsTailRepeatsAndSkipsNothing` test it.

## What is left

If Kafka has lost both the records and the group's offset, only the note in the coordinators' log is left. It can't be written in Kafka's transaction, so it is either behind, and records are repeated, or ahead, and they are missed. We repeat them.
`KafkaCopyTest.whatWasCopiedAfterTheLogsLastNoteIsNotRepeatedOnceKafkaHasLostAll` is expected to fail.
