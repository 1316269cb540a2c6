# Clients are witnesses too

## The problem

A rollback in place leaves every disk as it was at some earlier stop. [The coordinators](site-rolled-back.md) are witnesses for a site, and
[the sites](coordinators-rolled-back-in-place.md) for the alert log, but each hears of the other's last half second too late. Two tests showed that, and were expected to fail:
an acknowledged batch vanished without a `gap`, and a reader that resumed from its offset missed an alert.

We had argued that nothing could tell such a rollback from a crash. That is true of the nodes. But whoever is harmed has been shown the lost thing, and can say so.

## Options

Only the last two were built. The others were ruled out by reasoning, and have no numbers.

| option | why not, or why |
| --- | --- |
| acknowledge only once a coordinator has heard | a site must save while it is cut off |
| show an alert only once a site has stored its mark | a wide-area round trip more for every alert, and none while all sites are away |
| an opaque cursor in place of the offset | breaks every reader that keeps a number |
| a query parameter beside the offset | a node of the release answers 400 to an unknown one, so a reader could not fail over during an upgrade |
| a field `seen` in each answer | built first. The upgrade check then failed: a batch that is repeated across an upgrade must get the same answer |
| **that field in a page, and the header `Seen` on a receipt, sent back as `Last-Seen`** | old nodes and old clients ignore them |

What should a node do on finding the named thing missing? A 409 to that one client needs no secret, but tells nobody else, leaves no `gap`, and lets a site go on using its numbers again.
So the node does what it does for any other witness. The alert log takes the existing command `Witnessed`, and a site the existing move that fails its rollback check. No format changed.

That gives a client the power to stop a site, so `seen` is sealed: a reader's with the log's secret, as the sites' marks are, and a sender's with the deployment's `shardSecret`.
A site looks at the seal only if it lacks the batch. A deployment without that secret gives senders no `seen`.

Our first plan for a site was to skip the check for receipts that are newer than the member's start. That trusts the clock just after a rollback, which has taken back the clock's file too.
The check is instead one search among the batches' heads, in the call to the core thread that admits the batch anyway. Only a miss costs a barrier.

We also thought that a batch's first `seq` and its `saved_at` name it. The test on real nodes then failed in four runs of five: at a site that restarts without coordinators, the time of saving stands still for a while,
so the batch that took the lost one's place had the same of both. `SavedBatch` adds a digest of the size, the idempotency key and the body.

## Who uses it

`insitu send`, `insitu alerts`, the console, the lab's sender and reader, and the copy to Kafka, which keeps its `seen` beside its position.
The webhook's position is in the alert log and a Kafka source's in the site's log, so both go back with the log and repeat their work.

## Tests

`LogWitnessesTest.aRollbackThatOnlyAReaderOutlivesIsNoticed` and `LostSiteLogTest.aRollbackOfTheLastMomentBeforeAStopIsNoticedByTheSender` replace the two that were expected to fail.
Those had no client in them, so no design could pass them. The new ones make the same rollback, and then let the client come back.
`NodeTest` does both on real nodes over HTTP, and also sends a forged receipt.

## What is left

A client that never calls again, or sends no `Last-Seen`, is no witness. An event stream has its `seen` in comments, since an event's `id` is the offset by contract. A browser's `EventSource` can't read those.
[Faults](../docs/faults.md#what-no-design-can-remove) has the argument.
