# Kafka records that killed, blocked or stalled a site

It was found by the review of commit 6c9dd5b.

## How it showed

Records that took under a megabyte in a topic and 2.5 GB unpacked killed a site's members in turn. A poll whose events outgrew a log entry with their defaults blocked its topic for ever. A backlog of costly events delayed other rules.

## Cause

A poll was limited by its number of records, and a batch by the bytes that were sent. The source could not split a batch, so admission let it pass however costly it was.

## Fix

Records are unpacked a few at a time until half a megabyte is held. A batch also ends by the size of its decoded events. Admission treats the source like any other, and `PartitionBacklog` halves a batch that the site can't take whole.
A single record that is too large or too costly becomes a dead letter.

## Test

`KafkaBacklogTest`, `IngestGateTest` and `PartitionBatchTest.aBatchEndsWhenItsEventsGrowLargeWithTheirDefaults`.

## Cost

The setting `max.poll.records` is ignored for sources, and at first a poll took one record, which was slower. From a local broker into a stand-in for a site, on three cores, records of 100 bytes came at 185,000 a second instead of 296,000
with 3 partitions, and at 64,000 instead of 388,000 with 100. A poll takes 16 now that [each is trimmed](huge-kafka-record.md).
