# Old rows that lay thinly among new ones were sent again

## How it showed

It was a known limit of `send`, for a file that has grown a hundredfold and is sorted anew.

## Cause

Whether a file shares ten rows with what was sent from its path was judged 5,000 rows at a time.

## Fix

At the first shared row, `send` counts them in the whole file. A pipe can't be read ahead, since its rows must leave before it ends.

## Cost

Such a file is read twice.

## Test

`SendAgainTest.oldRowsThatLieThinlyAmongNewOnesAreNotSavedAgain`.
