# A follower saved a series of exports again

## How it showed

A tester (a model) put two dated exports into a followed folder, each with its newest rows first. The second had the first's 1,000 rows, which were saved again and raised as many false alerts.

## Cause

A new file was compared only with those that had its name, or whose first row was no further down in it.

## Fix

Its first 20,000 lines are searched for the first rows of the others (`Inclusion`). If it goes on like one of them until either ends, for over 100 different lines, it is refused as that file changed, just as under the same name.
`send` without `--watch` then saves its new rows, if they are at most half.

## What is left

An export under a new name that begins within an earlier one is still saved whole, and so is one that shares fewer rows, or that is first read before its old rows are written.
`send` knows those by nearly all their rows. A follower sees only the few rows that a live file has so far, and in a flood those are all another server's too, so it would drop calls.

## Cost

Up to 20,000 more digests for each new file. The new rows of a refused export wait for an operator.

## Test

`WatchTest.anExportThatHasAnEarlierOneBelowItsNewRowsIsRefused` and `aFileThatSharesAFloodWithAnotherIsSavedWhole`. `anExportThatBeginsWithinAnEarlierOneIsNotSavedAgain` is expected to fail.
