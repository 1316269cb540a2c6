# A hung disk at a coordinator without a vote stopped a shard, and nobody took over

## How it showed

An independent tester of the operator's tools froze the file system of an active coordinator that has no vote, while it paged large keys. No other key of those keys' shards was alerted until the thaw, and `/v1/pending` answered only 503.
The coordinator stayed ready and kept its shards, and `insitu status` blamed processor time.

## Cause

Only the replicated log noticed a disk that hangs, and only the core thread was watched. A shard's thread that was blocked in the scratch folder or in the alert store went unseen.

## Fix

`BlockedThreads` watches every thread that works on keys. If one uses no processor time for a second within a task, the coordinator is unfit, says why, and leaves its shards to others until that thread goes on.

## Test

`WorkerPoolTest`. It tests the watch, and only a run on real processes has shown the takeover that follows, since that needs a file system to freeze.

## Cost

A disk call that takes over a second now causes a takeover. Alerts of the blocked shard wait for that second and for the takeover, so they can pass their 2 s.
