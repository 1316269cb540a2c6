# `send` dropped files that differed only in a left-out column

It was found by a tester (a model).

## How it showed

Three files had one equal payment each, with different ids for which the stream had no column. `send` reported three events, and one was saved.

## Cause

The keys digest only what is sent.

## Fix

A file whose first row is sent like a logged one's, but was written otherwise, gets other keys. Senders on different machines share no log, and still have the fault.

## Test

`SendAgainTest.filesThatDifferOnlyInALeftOutColumnAreAllSaved`.

## Cost

None.
