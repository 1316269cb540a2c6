# Gzip files of several members lost or cut rows

It was found by a tester (a model).

## How it showed

A member that ended within a row had 600 saved as 6. Zeros or a bad header between members ended a file, or a batch over HTTP, in silence.
3,000 sound rows before a damaged member were neither saved nor set aside.

## Cause

The end of a member was taken for the end of the file. `GZIPInputStream` hides whatever follows a member and is no header. An exception took the gathered rows along.

## Fix

A last line waits for `--settle` in gzip too. `GzipMembers` passes over zeros and reports anything else. Damage is thrown only after the rows before it have left.
The follower of a folder checks the members first, since damaged data may inflate to wrong rows.

## Test

`WatchTest.aGzipMemberMayEndWithinARow` and `theMembersBeforeADamagedOneAreSavedAndNothingOfIt`; `HttpServerTest.aGzipBodyIsSavedIfItIsWholeAndFitsOnceInflated`.

## Cost

A followed gzip file is inflated once more each time that it is opened.
