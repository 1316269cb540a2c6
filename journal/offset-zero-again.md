# An emptied log used its first offsets again

## How it showed

An independent tester of the operator's tools found it on real processes. A site had once accepted a loss. When the coordinators later started on empty disks, offset 0, which had been an alert, became a `gap` of that site.

## Cause

Such a site is admitted only after its gap is in the log, and only an admitted site can show that the log was emptied. So the gap came before the jump of the offsets.

## Fix

A log without records jumps its offsets before it writes the gap of a site that it has never heard of.

## Test

`RulebookTest.aSitesOldLossTakesNoOffsetThatAnEmptiedLogHadUsed`.

## Cost

A new cluster's offsets jump too, if its first record is the loss of a site that had never reported.
