# The replay of a long outage did not finish

## How it showed
All coordinators were down for three minutes in a storm. Three owners in a row then had 30 s each, and none finished the replay. Sites that came and went had the same effect.
It was found by [a profile of takeovers](takeovers-profiled.md).

## Cause
- A checkpoint had one beat for all of an owner's shards, so each new owner began again with all of them.
- A site that returned before its snapshot was in set the replay back to its first shard, and all lookups were forgotten.
- The replay looked up nearly every key, and the snapshots then brought them all again.
- `BulkWindow` took the short queue of each beat's live work for its own, and stayed near its floor.

## Fix
Shards that are far behind get a checkpoint of their own, and `ScanCursor` replays each group of shards from its own beat, the oldest first. Shards that must be replayed again wait until the running pass has reached its end.
Only the lookups that ended while a site was away are forgotten when it returns.

If a replay reaches back over 30 s and its lookups fall behind, it goes shard by shard, each after its snapshots. So every owner finishes some shards for good.
During such a replay, a queue that is gone within a beat shrinks the window only once. [The likeliest matches](held-matches-after-a-takeover.md) do not wait for any of this.

## Test
`LoadedTakeoverTest.ownersThatKeepDyingFinishTheReplayOfALongOutage`, and cases of `ScanCursorTest`, `KeyCoverageTest` and `BulkWindowTest`.

## Cost
A few more checkpoints in the log while some shards are behind. Bulk work may delay live reports by up to 200 ms while such a replay runs, in place of 40 ms.
