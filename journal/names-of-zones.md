# A zone's name was misread

It was found by a tester (a model).

## How it showed

`BST` was read ten hours off, also with the right `--time-zone`.

## Cause

Java's parser reads a name as any region that uses it, and ignores whether it named summer time.

## Fix

`ZoneNames` reads it as an offset: that of `--time-zone` if that uses the name, or the one on which all regions agree. Otherwise the time is refused.

## Test

`TimeColumnTest.aZonesNameMeansItsOffset` and `aNameOfSeveralZonesIsRefused`.

## Cost

Names such as `CST` and `IST` now need `--time-zone`.
