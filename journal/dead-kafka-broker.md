# One dead Kafka broker stopped the source for all partitions

It was found by an independent tester.

## How it showed

One of two brokers was killed, and had the only replica of a partition. Records of the other partition were not saved until it returned, and one that had become an hour old meanwhile went to the dead letters.

## Cause

`TrimmedFetches` wrapped the callback of each request. Kafka's consumer casts that back to its own class when a broker is lost, so the reader failed. Its next start then waited for the offsets of every partition.

## Fix

Responses are now trimmed as the network client returns them, and no callback is wrapped. A reader that starts leaves out the partitions without a leader, and starts again once one of them has one. Meanwhile it logs a warning, and its lag grows.

## Test

`KafkaBacklogTest.aDeadBrokerHoldsUpNoPartitionOfAnother`, with two real brokers.

## Cost and what is left

The test takes about 20 s. If a partition has a leader that only the site can't reach, a reader that is running goes on with the others. One that starts, as after a failover of the site, still waits for it, and reads none of the topic.
