# A file's third version doubled the rows of its first or second

## How it showed

A tester (a model) sent a series of dated exports with their newest rows first, and the third saved the second's new rows again. So did a file that was sent, renamed, sent again, and then lost its first row.

## Cause

A sending logged only the rows that it added. A later version that was known by that sending alone did not learn of the rows which it had found in other logs.

## Fix

When a sending finds rows in a confirmed batch of another path's log, it enters that batch in its own. The logs keep their format.
A batch that was known only by its rows is entered without its addresses, so those rows remain possible repeats in later runs.
So is one of which the file has only some rows, and such entries don't count when a later file is known by its path or has all its first rows found.
A tester (a model) showed why: a path took on a whole batch for one row, and the next file there lost a flood. And a run that had stopped early seemed to know all of its file.
A follower's batch is entered only if it was known by its rows alone, since that follower would take it for one sent by hand, and drop a later equal row.

## Cost

8 bytes of disk for each row of each version that has a path of its own, for 134 minutes.

## Test

`SendAgainTest.aSeriesOfExportsWithTheirNewestRowsFirstIsSavedOnce`, `aFileThatWasRenamedIsKnownWholeByItsNewPath`, `aPathDoesNotTakeOnRowsThatWereOnlyInOneBatchWithItsOwn`, `aLaterExportIsSentAgainAfterItHasStopped` and `rowsArePossibleRepeatsInEveryRunOfTheLaterFileAndInNoneOfTheFirst`.
