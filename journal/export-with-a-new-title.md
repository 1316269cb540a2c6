# An export with a new title was saved again

It was found by a tester (a model).

## How it showed

A cumulative export had its time and count in a title. Each new export had all its rows saved again.

## Cause

The title was part of the checksums by which a followed file was known.

## Fix

A file is compared from its header on. The checksum of 0.4.0 is linear, so the part that the rows added can be compared under any title of as many lines.

## Test

`WatchTest.anExportIsReadOnUnderAnyTitle` and `aBookmarkOfTheLastReleaseStillCounts`.

## Cost

None.
