# A match waited for the snapshots when an allowance rose

## How it showed
An alert came 35 s late although all its sites were heard. When one of them was then cut off, the pending list lacked the window.
Found by the ordeal, seed 300582000007, where tiny pages made the snapshots slow.

## Cause
When a site raises its allowance, the coordinator weighs again the keys that are near a hit, since the site will keep light events to itself from then on.
That rescan did not begin until all snapshots had been loaded, even for keys that the coordinator knew in full.

## Fix
While the snapshots load, the rescan visits the keys that have been looked up. It is made again over all keys when they are there (`Rescans`).

## Test
`RisingAllowanceTest.aKeyThatHasBeenLookedUpIsAlertedInTime`.

## Cost
A rescan that falls into a load is made twice.

## A key that one snapshot had brought
The rescan also passed over a key that only the last owner had evaluated, although the snapshot of its own site had come. So the slowest site's snapshot held it up, even if that site had nothing of it.
The rescan for a risen allowance now weighs such keys by what is there, and has those that are in doubt looked up. `RisingAllowanceTest.soIsAKeyThatOnlyTheLastOwnerKnew` shows it.
That costs a lookup for each such key. The rescan asks for none while 128 are under way in its shard, and leaves the other keys to its second pass.

## A key that no snapshot had brought
Such a key was unknown to the new owner, so its alert waited for the end of the load (`RisingAllowanceTest.soIsAKeyThatNoSnapshotHasBroughtYet`).
But every coordinator applies the log of sent events, and now counts them by slot (`PushedSlots`). At the first rise in a load, each shard has its 16 busiest slots looked up, and weighs their keys as they come (`LookupHints`).
That costs 2 MB of heap at each coordinator, and up to 1,024 lookups in a load. No message is added.

## Still open
The alert still waits for the load if the key is near a hit by its claims alone, if 16 others of its shard have had more events sent, or if lookups are rationed.
`RisingAllowanceTest.soIsOneAmongManyBusierKeys` is expected to fail.
A whole fix would keep sites from raising their allowances while any owner loads. That needs a new message, and a site that is flooded with new keys would then claim them all during the load. It was not built.
