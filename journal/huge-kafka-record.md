# One Kafka record can still exhaust a heap

## How it showed

A record of 56 MB of spaces takes a few kilobytes in its topic, and the source allocates over 100 MB for it. A larger one would end each member of a site in turn. This is still open.

## Cause

Kafka's client allocates a record's whole unpacked size before any deserializer or interceptor sees it.

## Fix

None yet. [Many records](kafka-backlogs.md) are now read one at a time, which does not help with one. The client of Kafka 4.4 has the check for a record's size, but only brokers use it, and its consumer has no setting or hook for it.
A node ends on any `OutOfMemoryError`, so that can't be caught either. What is left is to fetch with a client of our own, or to read in a separate process. Until then, the topic's `max.decompressed.message.bytes` keeps such records out.

## Test

`KafkaBacklogTest.aSingleHugeRecordIsNotUnpacked`, which is expected to fail.

## Cost

None.
