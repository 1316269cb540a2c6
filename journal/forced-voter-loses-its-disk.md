# A forced voter that then lost its disk skipped the gap

It was found by the review of commit 6c9dd5b.

## How it showed

A voter was forced, let a lagging one lead, and lost its disk before it had recorded the restore. 20 of 21 published offsets then held other records, with no `gap`.

## Cause

Only a file on the forced voter's disk showed that the record was owed.

## Fix

A forced vote starts a new generation of terms, which every voter sees as it applies the log. `Restored` now names a generation, and the state remembers the latest one.
Any voter whose log has a later generation appends the command. A gap stands for all losses that were found before it was written, so one forced vote still makes one gap.

## Test

`NodeTest.aForcedVoteLeavesAGapThatNeedsNothingOfTheForcedVoter`, and `LostRecordsTest.eachGenerationLeavesOneGapWhoeverTellsOfItFirst`.

## Cost

`Restored` has one more field.
