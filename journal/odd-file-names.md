# One file's name stopped the sender

It was found by a tester (a model).

## How it showed

With no locale, `Zürich.csv` ended `send --watch` at every start. So did a name of over 243 bytes.

## Cause

The name of its rejects file could not be encoded, or was too long.

## Fix

`FileNames` goes by the name's bytes, and cuts a long one.

## Test

`WatchTest.rowsAreSetAsideUnderAnyName`.

## Cost

None.
