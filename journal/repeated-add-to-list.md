# A repeat put a case's key back on a list

## How it showed

A tester (a model) found it on real processes. A repeat under the same `Idempotency-Key` barred a key again that somebody had taken off, and a call that got 422 changed its list.

## Cause

The list was edited first, and only the note in the case looked at the key.

## Fix

The edit and the note are one change, of which the log applies both or neither.

## Cost

None: it is one entry of the log in place of two.

## Test

`ChangeHandlerTest.aCasesKeyIsPutOnAListOnce`.
