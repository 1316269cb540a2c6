# A Kafka record went to the dead letters and was saved too

## How it showed

An independent tester of the connectors found it on real processes. In a backlog that the site paced, 64 records that lay just over a minute ahead were both dead letters and saved events.

## Cause

Dead letters were written before their batch was offered. A batch that had to wait was decoded again, by the same reader or by the next after a failover, and by then those times were acceptable.

## Fix

The site's log decides. The move of the bookmark names the offsets that it refuses, and their letters are written only once it is saved. The site remembers those offsets until the next move,
which waits for the letters. A reader that takes over reads those records again, and writes their letters whatever it thinks of them now.

A first fix had the reader remember its own letters, which did not outlast a failover.

## Test

`KafkaBacklogTest.aRecordThatBecomesAcceptableInAFailover…` with a real broker, `PartitionBatchTest.aRecordThatALaterTrySavesIsNoDeadLetter` and `aDeadLetterIsNotSavedByTheNextReader`,
and `BookmarkTest.whatAMoveHasRefusedIsKnownUntilTheNextMove`.

## Cost

A batch in the site's log carries the refused offsets, and an empty batch follows if the partition then falls silent.
A letter that is written after a failover has the reason that holds by then, or says that the reason was lost.
