# What a webhook took for a repeat, and for delivered

## How it showed

A tester (a model) found the first two, and the others were known.

- After a `Retry-After`, a record that got only 409 counted for no lag, though each post had been answered.
- A record that was taken just before its connection ended, and then got 409, lagged for good.
- After an hour of 409s a possible repeat counted as delivered, though the receiver might lack it.
- A new leader of the log posted during a `Retry-After`.

## Cause

Doubt was inferred from exceptions. The client threw without sending during a pause, and hid a first try that had ended without an answer. Only one node knew of a pause.

## Fix

The client reports doubt itself: when the body has begun to leave and no answer comes, or a gateway answers 502 or 504.
The rule of the hour is gone, and only a 2xx settles a record. [We had chosen it](webhook-start-and-409.md) to keep the list short, at the price of a lost alert.

The end of a pause is noted in the coordinators' log as a progress of its own (`AskedPause`). That is no new form, so it works beside 0.8.0. Its name has a hash of the URL, so that a new receiver is not kept waiting.

## Cost

A receiver that answers every repeat with 409 gets up to 64 more records again for each failover, in every round, until retention removes them.
Each pause is one small entry in the log. A node that dies between the answer and that entry still leaves its successor to post once.

## Test

`WebhookTest.aRecordThatGets409AfterAPauseStaysOwed`, `aRecordThatGets409AfterItsConnectionEndedIsNoLag`, `aPauseThatTheReceiverAskedForOutlastsAFailover`, and `WebhookClientTest.aPostThatGetsNoConnectionLeavesNoDoubt`.
`repeatsThatGet409AreNoLagAndCountAsDeliveredAfterAnHour` demanded the loss. It is now `…OnlyWithA2xx`, and demands the delivery.
