# A new partition that was out of reach showed no lag

## How it showed

A tester (a model) found it on real processes. A record waited for 45 s while the status was green.

## Cause

The source counted the partitions only when it started.

## Fix

It counts them every five seconds, and the status says that one has no leader that answers.

## Cost

None.

## Test

`KafkaSourceTest.aNewPartitionThatIsOutOfReachCountsAsLag`.
