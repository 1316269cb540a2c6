# A followed file lost the values of a new column

It was found by a tester (a model).

## How it showed

After the stream had gained a column, 60 of 60 values were saved as its default.

## Cause

An open file kept the stream that it was opened with.

## Fix

After reading a parcel that leaves a column out, the sender asks for the stream, and reads the parcel again if that has changed.

## Test

`WatchTest.anOpenFileGivesItsValuesToANewColumn`.

## Cost

One request for each such parcel.
