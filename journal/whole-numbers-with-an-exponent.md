# A whole number with an exponent was refused

It was found by a tester (a model).

## How it showed

An `INT` that a spreadsheet had written as `4.5E+01` was a mistake.

## Cause

Only a fraction of zeros was undone.

## Fix

It is read if it is whole and below `1E+11`. From there on, spreadsheets drop digits without being asked to.

## Test

`SendTest.aWholeNumberMayHaveAnExponentUnlessItMayBeRounded`.

## Cost

None.
