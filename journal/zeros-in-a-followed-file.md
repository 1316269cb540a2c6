# Zero bytes held up a followed file

It was found by a tester (a model).

## How it showed

The rows of a file that was given its length in advance waited until the writer paused. A file with zeros at its top was refused without the cause.

## Cause

The zeros were read as a part of a line, so the reader was beyond the place where the writer went on.

## Fix

`WrittenBytes` ends where the last zeros begin. Zeros at the top are passed over, and are named if no header follows.

## Test

`WatchTest.aFileThatWasGivenItsLengthIsReadAsItIsFilled` and `zerosAtTheTopArePassedOverOrNamed`.

## Cost

None.
