# A file that was sent again had its rows doubled

It was found by a tester (a model).

## How it showed

Rows were saved twice after a row that was set aside had been mended, after the stream had gained a column, after a run with `--only-site`,
after a mended row had moved the end of another site's batch, and after an unfinished last line had grown.

## Cause

An earlier batch was found only by building its key and its body again. Both depend on all rows before it, on the stream's columns, and on where batches end.

## Fix

Before a batch leaves, `send` logs its key and a fingerprint of each row: the time and the values under their names, whether or not the stream has them.
A later run passes over the rows of the logged batches that the site confirms. An unfinished last line is logged too, so that the longer row is set aside.
The keys are those of 0.4.0, so a run without the log still finds the batches of an unchanged file.

We looked for a fix without state. A site can only be asked about one key at a time, and a mended row does not show that it was mended, so every row of every file would cost a request.
So a changed file is still doubled if it is sent from another machine.

A file with another name and another first row is known if its first rows are nearly all the other's (`Kinship`). Even that is no proof, so the shared rows are set aside with that reason.
We first took ten shared rows in one order for proof. A tester (a model) showed that two switches which share a flood have such runs, and one lost its calls. So a file that shares only a part of its rows with another still has them saved again: that is just what a flood gives.
So does a file that joins several, for each but the first that is under half of its first 5,000 rows. To take any file that lies wholly within another for a part of it would drop the calls of a server that has seen only the flood.
The reverse holds for two files that share their first row, or their path and ten rows. They are, byte for byte, what an edit of one file leaves, so their equal rows are saved once.

## Test

`SendAgainTest`. Its `aFileWithAnotherNameThatHasOnlyOneOldRowIsSavedOnce`, `filesThatWereSentAreNotSavedAgainWhenTheyAreJoined`, `twoFilesWithOneFirstRowAreBothSavedWhole` and `twoFilesWithOnePathThatShareAFloodAreBothSavedWhole` are expected to fail.

## Cost

A SHA-256 and 8 bytes of disk for each row, in the user's state folder.
