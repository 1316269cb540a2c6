# `send` did not say what it had saved

It was found by the review of commit 6c9dd5b.

## How it showed

After a bad row at line 6,002, `send` named the row, but not the 5,000 events that were saved, so a second run doubled them.

## Cause

Only a refusal by a site added that count. A mistake that the command found itself did not.

## Fix

One place adds the count to every failure.

## Test

`FaithfulTextTest.sendStopsAtABadRowAndSaysHowManyWereSaved`.

## Cost

None.
