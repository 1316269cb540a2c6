# Pipes were read twice

It was found by a tester (a model).

## How it showed

`reference` lost a pipe's events and their alert, and exited with 0. `explain --trace`, `restore`, `backup verify`, `--token-file` and `--authority` also needed a regular file.

## Cause

`reference` opens all inputs again after a late row. The others read their file twice, or ask for its size.

## Fix

Beside a pipe, `reference` checks the order of all files first. The others keep what the pipe held.

## Test

`PipesTest`.

## Cost

A second pass over the regular files, or a temporary copy.
