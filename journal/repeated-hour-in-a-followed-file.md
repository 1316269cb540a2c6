# The hour after the clocks went back was set aside

It was found by a tester (a model).

## How it showed

20 fresh rows of a followed file were called too old.

## Cause

The time of the row before, which decides between the two instants, was lost when the file was opened again.

## Fix

The bookmark keeps it. A new file goes by the latest of the folder.

## Test

`WatchTest.theHourThatComesTwiceIsKnownAfterARestartAndInTheNextFile`.

## Cost

None.
