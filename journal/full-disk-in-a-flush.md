# A full disk during a flush ended a coordinator

It was found by the review of commit 6c9dd5b.

## How it showed

The documents say that a member with a full disk rejoins by itself. That held for the replicated log. But if RocksDB met the full disk first, the process ended.

## Cause

After a failed flush RocksDB refuses all writes. The failure reached the thread that applies entries, where any exception counted as a bug.

## Fix

A coordinator whose store fails, on any thread, stops serving and gives the reason in `/ready`. Once its disk takes writes again, `Node` closes
everything and starts anew within the same process. A start already rebuilds the store from the log, for voters and for mirrors. Mending the store
under a running coordinator would have been a second recovery, in which its state goes back in time while others read it.

## Test

`NodeTest.aCoordinatorWhoseStoreRotsOrFailsRebuildsItAndRejoins` takes the store's folder away before a flush.

## Cost

The new start drops the coordinator's connections and resets its metrics.
