# The copy of alerts stopped for good without its position

## How it showed

A tester (a model) found it on real processes. A topic was created again during a transaction, and the copy refused it as not empty. The same was known to happen after a week without Kafka. And after a rollback it was known to miss an alert if Kafka had deleted the shared records.

## Cause

Only Kafka knew the position, and any offset in use counted as a record, even an abort marker's.

## Fix

Without a position, the copy reads the topic back and counts only committed records. It also notes its position in the alert log, as a webhook does (`CopyCheckpoint`).
That note goes back in time with the log, so it is never ahead. It replaces the records' times where the topic can't tell.

## Cost

An entry in the alert log each second while alerts flow. Records that were copied after the note come twice if the topic has lost them as well. After a rollback the times were often exact there, but could miss an alert.
No note can make that exact, since the two writes are not one transaction.

## Test

`KafkaCopyTest`.
