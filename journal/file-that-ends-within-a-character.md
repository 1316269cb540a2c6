# A file that ends within a character had no end

## How it showed

`DamagedFilesTest` found it. The reader gave one bad row after another for ever, to any caller that goes on after one, as `send --rejects` and `--watch` do.

## Cause

The cut bytes are kept, since a growing file may complete them. In a finished file each further read met them again.

## Fix

`Lines` ends a finished file once it has told of them.

## Test

`DamagedFilesTest.aFileThatEndsWithinACharacterHasOneBadRow`.
