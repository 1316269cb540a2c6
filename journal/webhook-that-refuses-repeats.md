# A receiver that answers repeats with 409 stalled its webhook

## How it showed

A tester (a model) found it by reading. After a failover, each repeat stayed set aside, so the connector lagged for good. At 1,000 of them all posts waited.

## Cause

Progress was noted every 5 s, so a failover in a storm repeated thousands of records, and the list of those set aside was short.

## Fix

A note is always under way while records are accepted, and posts wait once 64 are not confirmed. So a failover repeats only what was accepted in its last moment, which is mostly nothing. The list has room for 100,000.

We first tried to learn what a receiver means by 409, by posting an accepted record twice. A tester (a model) showed that a receiver which locks a key answers in the same way, and it lost an alert. So only a 2xx counts.

## Cost

Up to one small entry in the coordinators' log for each post. A webhook gets at most 64 records in the time of one commit.

## What is left

A repeat that gets 409 stays set aside, and counts as lag. No fix is possible: a node can die between the answer and its note. Its successor then sees the same log and the same answers whether the receiver has the record or is locked for it.

## Test

`WebhookTest.aReceiverThatAnswersEachRepeatWith409HasNoneSetAsideByAFailover`, `fewRecordsArePostedBeyondWhatTheLogHasConfirmed` and `recordsThatGet409AreNeverGivenUpAndHoldUpNoOther`. `repeatsThatGet409AreNoLag` is expected to fail.
