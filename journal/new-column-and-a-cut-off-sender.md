# A cut-off site refused all JSON lines after a new column

It was found by a tester (a model).

## How it showed

50 of 50 valid rows were set aside with "unknown column", though none had that column.

## Cause

A batch of JSON lines named all columns of the coordinators' stream.

## Fix

After such a refusal, the site's batches go without the column. Only a row that has a value in it is set aside.

## Test

`SendAgainTest.aSiteThatLacksANewColumnSavesTheRowsWithoutItAndLaterTheRest`.

## Cost

One refused request for each parcel and column, while the site is cut off.
