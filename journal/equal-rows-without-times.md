# Rows without times were dropped from a later file

## How it showed

A tester (a model) found it on real processes. Two exports at one path had twelve equal rows without times, which were saved only once.

## Cause

Ten shared rows made two files one, even if only their values were equal.

## Fix

Only rows with times tell which file it is.

## Test

`SendAgainTest.equalRowsWithoutTimesDoNotMakeTwoFilesOne`.
