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

The metadata of the group's offset has a longer form after a restore. If the operator then goes back once more to the log that stood in, its records are copied again.

By reading, a log that stood in without any jump, after [a rollback in place that nobody noticed](coordinators-rolled-back-in-place.md), can still make the copy skip or repeat records when the real log returns.
