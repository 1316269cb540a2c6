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

## Cost

The test takes about 20 s.

## A leader that only the site can't reach

A reader that started, as after a failover of the site, still waited for such a leader, and read none of the topic. It now asks each leader by itself, and leaves out one that is silent for 5 s (`KafkaClientsTest`).
It starts again after 5 s of reading to ask once more, so meanwhile the other partitions are read in turns, and a record can wait about 5 s for each silent broker.
That holds only if the broker refuses connections. Another tester made it accept them and stay silent, and records at the healthy broker then waited 31 s, or once for the whole 50 s of the cut. None was lost.
As we read it, the consumer dials one broker for its metadata, and waits out `request.timeout.ms` for the handshake. A shorter setting would also cut off large fetches, so `Handshakes` drops just such connections after 2 s.
The reader also no longer starts again every 5 s, but only once the missing leader answers. `KafkaBacklogTest` freezes a real broker.

An independent tester also found that a running reader showed no lag when it was cut off from one broker, because the consumer remembers a partition's last known end for ever.
A partition now counts as read to its end only when its broker has just answered a fetch, which the test with two brokers checks. The lag of an idle source is therefore up to `fetch.max.wait.ms`, which is half a second by default.
