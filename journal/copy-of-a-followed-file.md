# A copy of a followed file was saved again

It was found by a tester (a model).

## How it showed

A copy of a growing file had 263 rows saved twice, with as many false alerts. So had a refused file once it was renamed.

## Cause

A bookmark had one checksum, of all the lines that were read. A shorter or changed file fitted none, and under another name it was read from the top.

## Fix

Each bookmark has a `LineLog`, with a fingerprint of every line. `Recognition` compares a file with the logs of all files that had its first row or its name.
A file that ends within one is a copy. One that differs from it and has its later rows is refused, under any name.
A copy may end within a line, which is then checked against the original. If that is gone, or the line is its first row, the copy is refused.

A bookmark of 0.4.0 is matched by its checksum, and the file then gets a log.

Two limits can't be removed:

- A new file without times that has the same lines as an earlier one is, byte for byte, what `cp` leaves. One of the two cases must be misread, and the sender takes it for the copy if it has over ten rows.
  A shorter one may well be new, so it is refused with that reason, unless it is [the earlier file renamed](short-file-taken-for-another.md), or has its name, as a repeated export does.
- A site forgets a key after an hour. A sender that got no answer in that time has no way to learn whether the batch was saved.

## Test

`WatchTest.aCopyThatEndsWithinWhatWasReadSavesNothing`, `aChangedFileStaysRefusedUnderAnotherName` and `aFileWhoseFirstRowWasRemovedIsRefused`; `aNewFileThatBeginsWithAnothersFewRowsWithoutTimesIsRefused`; `WatchPropertyTest`.
`aNewFileWithoutTimesThatHasAnothersLinesIsSaved` and `aParcelThatGotNoAnswerForAnHourIsKnownToBeSaved` are expected to fail.

## Cost

A SHA-256 and 8 bytes of disk for each line, and one more fsync for each parcel. 0.4.0 can't read the new bookmarks.
