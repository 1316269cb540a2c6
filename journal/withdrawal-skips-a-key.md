# A withdrawn allowance skipped every 512th key

It was found by the review of commit 6c9dd5b.

## How it showed

With no fault at all, 9 of 5,000 matches had no alert, and their keys were called `clear`. Their light events lay at a site that had
given up its allowance, because pulls for other keys had made it too dear.

## Cause

Before a site lowers its allowance, it goes through its events and claims each key that relied on it, 512 keys to a report.
`Rescanner.check` asked whether the report had room, and opened the key. `recheck` then asked again, and for the key that had just filled
the report the answer was no. Nothing was said of that key, but the cursor moved past it.

## Fix

The rescan that leads is asked for room once, before the key is opened. Only the rescans that share the reading, and whose cursors stay
where they are, may still be turned away afterwards.

We read the site's other cursors for the same mistake: the catch-up of a lagging rule, scans, fetches, the indexer, the carrying of terms
and the splitting of reports, and a coordinator's scans of keys, lookups and revisions. Each of those moves only past what it has done.

## Test

`WithdrawalTest` has a site withdraw its allowance under 2,000 light keys. Without the fix, keys 511, 1023 and 1535 are never spoken of.

## Cost

None.
