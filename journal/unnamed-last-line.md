# A follower did not name the end of a file that was sent by hand

## How it showed

A developer (a model) found it by reading. A file may leave its folder once the follower has named its last line, and that never happened.

## Cause

A parcel was reported only if rows of it were saved or set aside.

## Fix

Every parcel that has rows is reported.

## Test

`SendAndWatchTest.aFollowerNamesTheLastLineOfAFileThatWasSentByHand`.
