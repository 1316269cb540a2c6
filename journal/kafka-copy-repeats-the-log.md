# The copy to Kafka repeated the whole log after one start without the volumes

## How it showed

An independent tester of the connectors started all coordinators on empty folders, stopped them before a site had reported, and started them again with their volumes. The log was whole, but the topic got every record a second time.

## Cause

The connector found the empty log shorter than its position, and at once wrote position 0 to the broker, although it had copied nothing of that log.

## Fix

The position at the broker goes down only in a transaction that copies a record.

## Test

`KafkaBacklogTest.aLogThatWasMissingAtOneStartIsNotCopiedAgain`, with a real broker.

## Cost

None.
