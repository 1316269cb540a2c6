# Saved rows were also set aside as too old

It was found by a tester (a model).

## How it showed

A sender was killed within a parcel of nearly old rows. After its restart, some were both saved and set aside.

## Cause

The second try passed over the rows that had grown too old, without asking about the batches that began among them.

## Fix

The batches of a parcel are logged like [those of a file](file-sent-again.md).

## Test

`WatchTest.savedRowsAreNotSetAsideWhenTheyHaveGrownTooOld`.

## Cost

An fsync for each batch of a parcel that has old rows.
