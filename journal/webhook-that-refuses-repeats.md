# A receiver that answers repeats with 409 stalled its webhook

## How it showed

A tester (a model) found it by reading. After a failover, each repeat stayed set aside, so the connector lagged for good. At 1,000 of them all posts waited.

## Cause

409 can mean "I have it" or "I can't take it", and only the second was allowed for.

## Fix

Once the receiver has accepted a record, that is posted again. Only if it gets 409 do the records that were set aside before it, and get 409 once more, count as delivered. Nothing is remembered of this, so a receiver that later answers 409 to all loses nothing.
Possible repeats may exceed the 1,000 in memory, while the noted progress stays before them.

## Cost

One more repeat after a 409. The lag shows until the next record is raised.

## Test

`WebhookTest.aReceiverThatAnswersEachRepeatWith409HasNoneSetAsideForGood`.
