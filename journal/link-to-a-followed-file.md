# A link to a followed file doubled its last rows

## How it showed

A tester (a model) found it on real processes. At a rotation, 50 rows were saved under each of the two names.

## Cause

A parcel closes the other open files with the same first row, but those that had just left the folder were not among them.

## Fix

They are closed too.

## Test

`WatchTest.aFileAndALinkToItThatGoTogetherAreReadOnce`.
