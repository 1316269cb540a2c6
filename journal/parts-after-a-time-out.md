# `send` could not split a batch after one member had not answered

## How it showed

An independent tester of the clients found it on real processes. With a site's first member paused, `send` failed on every file whose batches had to go in parts, although two members served.

## Cause

Parts had idempotency keys of their own. After a try without an answer they might have doubled the batch, so `send` never split it.

## Fix

The first part has the key of the whole. If the site says that this key is taken, the whole was saved after all, and `send` fetches its receipt. Otherwise the whole can no longer be saved.

## Test

`ShipmentTest.aBatchThatIsTooCostlyAfterAnUnconfirmedTryIsSavedOnce`.

## Cost

None.
