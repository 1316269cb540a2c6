# The shadows' log used its offsets again after a loss

Found by a tester (a model).

## How it showed
The coordinators started on empty disks. A reader of the shadows' log resumed from its offset, and missed half of 40 later alerts, with no `gap` and no error.

## Cause
A loss was passed on to that log only if it had a record, which an emptied one has not.

## Fix
From level 12 on, it jumps ahead and gets the `gap` at every loss (`GapHandler.skipLostOffsets`).

## Cost
After a loss, the shadows' log begins with a `gap` even if no shadow ever ran.

## Test
`RulebookTest.theShadowsLogJumpsToAGapEvenIfItHasLostAllItsRecords`.
