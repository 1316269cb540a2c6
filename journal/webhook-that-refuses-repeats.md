# A receiver that answers repeats with 409 stalled its webhook

## How it showed

A tester (a model) found it by reading. After a failover, each repeat stayed set aside, so the connector lagged for good. At 1,000 of them all posts waited.

## Cause

409 can mean "I have it" or "I can't take it", and only the second was allowed for.

## Fix

If over 500 are set aside, a record that the receiver has just accepted is posted again. If that gets 409, the oldest possible repeats that get 409 once more count as delivered, until 500 are left.
Possible repeats may exceed the 1,000 in memory, while the noted progress stays before them.

## What is left

The others stay set aside, and count as lag. We tried giving up all of them, but a tester (a model) showed that a receiver which locks a key answers in the same way, and it lost an alert.

## Test

`WebhookTest.repeatsThatGet409DoNotFillTheListOfThoseSetAside` and `aFewRecordsThatGet409AreNeverGivenUp`. `repeatsThatGet409AreNoLag` is expected to fail.
