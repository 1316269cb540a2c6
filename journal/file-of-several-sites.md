# A file of several sites was doubled under a new name

## How it showed

A tester (a model) found it on real processes. One row was removed, and all other rows of its site were saved again.

## Cause

Each site's part was known only by its own first row.

## Fix

A log's name also has the first row of the whole file (`FileTop`).

## Test

`SendAgainTest.aFileIsKnownByAFirstRowOfAnotherSite`.
