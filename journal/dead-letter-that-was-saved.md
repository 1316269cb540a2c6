# A Kafka record went to the dead letters and was saved too

## How it showed

An independent tester of the connectors found it on real processes. In a backlog that the site paced, 64 records that lay just over a minute ahead were both dead letters and saved events.

## Cause

Dead letters are written before their batch is offered. A batch that had to wait was decoded again, and by then those times were acceptable.

## Fix

A record that has gone to the dead letters stays refused for as long as its reader runs.

## Test

`PartitionBatchTest.aDeadLetterIsNotSavedByALaterTry`.

## Cost

None.

## What is left

If the reader fails over between a dead letter and its batch, and the record has become acceptable meanwhile, the next reader saves it. `aDeadLetterIsNotSavedByTheNextReader` is expected to fail.
Mending that takes the refusals in the site's log before their letters are written, which has not been tried.
