# Owners that died before their loads ended got nowhere

**Found by** [a long run](promises.md#check-14) on too few cores, in which no load ended for an hour. `ShortLivedOwnersTest` shows the like in the simulator, with tiny pages:
thirty owners in a row left the same 16 of 400 matches without an alert, and moved no checkpoint.

## Causes
- A replay began with the suspects of all shards. If that pass outlasted an owner, the next began it anew. A load with rationed lookups also went pass by pass.
- An owner wrote its first checkpoint when it had done nothing yet, and the next 10 s later. The shards that it had finished since its last were lost with it.

## Fix
If a shard comes with a checkpoint that is over three minutes old, all passes end the oldest shard before they begin the next, from the load's seventh second on. The suspects get every other turn (`BulkScans`).
A shard that has caught up with a checkpoint of over 20 s gets a new one within a second (`Checkpointer`).

To order only the replay that way was not enough: it ran ahead of the snapshots, and the last four shards never ended.

## A site that was away
If the checkpoint named a site that had since returned, each shard was replayed a second time, and only after the first replay of all. Fifty owners in a row moved no checkpoint (`soDoTheyIfASiteWasAwayWhenItBegan`).

The second replay is needless if the first goes as far back, and the site is never absent from it (`ShardProgress`). That alone changed nothing in the test, as no owner got to write a checkpoint that old.
So the owner of a stuck shard also moves the beat back to each laggard's, if that at most doubles the replay (`StuckCheckpoints`). The longer the owners are stuck, the longer the outage that this covers.
Every shard then had its checkpoint after about ten more owners. `tools/recovery.pml` does not model either step. [The proof](../docs/proof.md#the-checkpoint) does.

## Cost
A stuck load can replay twice as much, and does so in vain if the site is still away.
It also keeps fewer workers busy, and names its suspects half as fast. That also holds after an outage of all coordinators of over three minutes. We have not measured it at the full size.

## What is left
An owner must live for 7 s and the load of one shard. For the first three minutes, quick takeovers can still leave the same matches waiting. `ShortLivedOwnersTest.threeOwnersOf20SecondsDoWhatOneDoesInHalfTheirTime` is expected to fail.

After an outage of a site, they can do so for as long as that outage had lasted.
