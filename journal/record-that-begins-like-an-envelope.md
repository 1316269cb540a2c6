# Records that began with `schema` or `payload` were dead letters

## How it showed

A tester (a model) found it on real processes. A record of two plain objects was refused as a malformed envelope.

## Cause

The first field's name decided, and the record was then parsed as a single object.

## Fix

`RecordValue` looks at all fields of the first object. Several envelopes may follow each other, as plain objects may.

## Cost

A parser reads the first field of each record once more. It was not measured.

## Test

`PartitionBatchTest.aRecordMayHoldSeveralObjectsWhateverFieldTheyBeginWith`.
