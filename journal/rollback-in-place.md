# A rollback in place that no other node had seen went unnoticed

Shown by two expected failures, in `LogWitnessesTest` and `LostSiteLogTest`.

## How it showed
File systems were rolled back past records or batches that only a client had seen. Offsets were used again with no `gap`, and a site's acknowledged batches vanished.
One such voter could also elect a second that lagged, while the third was down.

## Cause
The disks are exactly those of a crash, and [the other witnesses](coordinators-rolled-back-in-place.md) learn of an entry after its client does.

## Fix
Each member writes the end of its log to a file in `/dev/shm` before it confirms an entry (`MemoryMark`). That outlives the process, and no snapshot of a disk has it.
A member whose log ends earlier counts as being on an old copy, for which the vote gate already allows. It is the only file outside the data folder. Each start deletes the marks of logs that are gone.

A jump of the offsets at every restart of most voters would need no such file. But a crash of all coordinators must leave consecutive offsets and no `gap`, and readers may rely on that.

## What is left
The mark is gone in a new container, and for a site after a reboot. Coordinators take a reboot for a restore anyway. The two expected failures stand for those cases, in which only other nodes and `Last-Seen` show a loss.

## Cost
One more write of 56 bytes, to memory, for each write to a log.

## Test
`DamagedLogTest.aRollbackOfAllFilesInPlaceIsALoss`, and in `NodeTest`, `aRollbackOfAllVotersThatNoNodeOrReaderShowsLeavesAGapAheadOfEveryOffset` and `aSiteThatIsRolledBackWhileCutOffSavesNothingUntilTheLossIsAccepted`.
