# Two pipes lost the rows of a flood that they shared

## How it showed

A tester (a model) piped two switches' files to `send`. They had 30 equal rows, which were saved only once, so an alert was missed. Both runs said that all was saved.

## Cause

All pipes counted as one path, and ten shared rows make two files at one path the same file.

## Fix

Each pipe has a path of its own. So it is known by its first row, or by nearly all its rows, like a file under a new name.

## Cost

A pipe with another first row and only a part of an earlier pipe's rows has those saved again. So has one that joins several earlier pipes, for all but the first.

## Test

`PipesTest.twoPipesThatShareAFloodAreBothSavedWholeAndEachOnlyOnce`.
