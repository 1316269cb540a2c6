# A second header swapped columns

It was found by a tester (a model).

## How it showed

Two exports were joined, and the second had caller and callee the other way round. Its rows were saved swapped.

## Cause

Only a header that was equal to the first was recognized.

## Fix

A row without numbers that names most of the first header's columns is a header, and the rows below are read by it, also after a restart.
If it names other columns of the stream, they are set aside.

## Test

`WatchTest.rowsAreReadByTheNearestHeaderAlsoAfterARestart`.

## Cost

A look at the cells of each row that does not begin with a digit. It was not measured.
