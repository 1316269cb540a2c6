# Two decided windows stayed in the pending list

## How it showed
The promise check found it once, on real processes. The active coordinator was killed just as a site returned. Two windows that were no hits then stayed listed as `evaluating` for the 77 s that the run lasted. No alert was wrong or missing.

## Cause
By reading, the last owner's rows reached the log after its successor had made its one pass over them. Nothing looked at them again until the next cut or takeover.

## Fix
While all sites are heard and no backlog is owed, an owner repeats the pass every ten seconds (`ListedKeyScan.tick`).

## Test
`PendingListTest.aWindowThatTheLastOwnerListsAfterTheTakeoverDoesNotStay`.

## Cost
One read of an empty range for each shard every ten seconds. Such a window can still be listed for that long.
