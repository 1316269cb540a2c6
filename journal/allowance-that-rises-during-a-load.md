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

## Still open
A key that came near a hit before a takeover, and of which no site has spoken since, is unknown to the new owner until a snapshot brings it. If a site raises its allowance
before that, and a light event there completes the match, the alert waits for the end of the load. `RisingAllowanceTest.soIsAKeyThatNoSnapshotHasBroughtYet` is expected to fail.
A fix would keep sites from raising their allowances while any owner loads, which needs a new message.
Or the owner could have the sites name the heavy keys of the last window, as they name suspects. In a storm that is nearly as much work as the snapshots, and the keys that it opens must not hold the checkpoints back. Neither was built.
