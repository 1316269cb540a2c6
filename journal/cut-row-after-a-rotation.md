# A half-written last row was saved twice after a rotation

## How it showed

A tester (a model) found it on real processes. One call was saved with the durations 60 and 600.

## Cause

Such a row was remembered by its path and line, though its file is known under any name.

## Fix

It is also remembered under the file's first row, and under the row before it. To look for it in every line took a sorted file's longer rows for it.

## Test

`SendAgainTest.aLastRowThatHasGrownIsKnownUnderAnyNameAndInAnyLine`.
