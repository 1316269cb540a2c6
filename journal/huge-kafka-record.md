# One Kafka record could exhaust a heap

It was found by a developer while the fixes after 6c9dd5b were written and reviewed. Which one was not recorded.

## How it showed

A record of 56 MB of spaces takes a few kilobytes in its topic, and the source allocated over 100 MB for it. A larger one would have ended each member of a site in turn.
A huge key or header did the same.

## Cause

Kafka's client allocates a record's whole unpacked size before any deserializer or interceptor sees it. Its consumer has no setting or hook for that.

## Fix

The source unpacks the fetched batches itself (`RecordTrimmer`). It keeps a kilobyte of a key and just over 512 KiB of a value, and skips the rest and all headers as they are unpacked.
So each record has the same fate as before: a value that is too long is a dead letter, and any other is saved. Fetching, transactions and changes of leader are still the client's work.

`TrimmedFetches` puts that in place by reflection on three private fields of the consumer. A client of our own would have had to repeat all that work, and a second process to be supervised.

## Test

`KafkaBacklogTest.aSingleHugeRecordIsNotUnpacked` and `noPartOfARecordIsHeldWholeAndItsNeighboursAreSaved`. Both fail without the fix.

## Cost

We depend on the insides of Kafka's client 4.4.0, and these tests fail if a later release changes them. Sources ignore the setting `group.protocol`.
A batch in a format from before Kafka 0.11 is not trimmed, but handed to the client's own check of a record's size, which we have not tested.

As each record is now bounded, a poll takes 16 again instead of one. From a local broker into a stand-in for a site, on three cores, records of 100 bytes came at
165,000 to 332,000 a second instead of 127,000 to 226,000 with 3 partitions, and at 178,000 to 210,000 instead of 61,000 to 71,000 with 100.
