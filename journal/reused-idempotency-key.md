# A reused idempotency key split a site

It was found by the review of commit 6c9dd5b.

## How it showed

A sender used an `Idempotency-Key` again long after its hour. One member of the site had restarted since the log was trimmed. From then on
the members served different events under one `seq`.

## Cause

Whether a batch is saved depends on whether its key has expired. Each member expired batches at every 64th beat that it had itself
applied, counted from where it had begun to replay. So for up to half a minute one member could refuse a batch that another saved.

## Fix

Batches expire whenever the closed beat passes a multiple of 64, which follows from the log alone.

All else that decides a receipt is in the log or in each checkpoint: the epoch, the seal, the last time of saving, the closed beat, the
bookmarks and the catalog. What does depend on the member, such as the indexes, loads and flooding keys, only guides what a leader proposes.

As a guard against any other such bug, each member compares its count of events with its leader's at every checkpoint, which is every ten
minutes. One that differs stops with a message that says so.

## Test

`KeyExpiryTest` replays a trimmed log of two hours in which keys come round, and has a member miss a batch. Both cases fail without the fix.

## Cost

A member that has gone astray now stops, and does so again at each start, until it is rebuilt from the others.
