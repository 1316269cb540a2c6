# `lists put` from a pipe emptied the list

## How it showed

A tester (a model) found it on real processes. The command said "sending 3 lines", sent none, and exited with 0. The console emptied a list with an empty file too.

## Cause

The command read its input once to check it and again to send it. Only the command refused an empty file.

## Fix

It sends a checked copy. The log refuses an empty file for a list that has had entries, unless the call has `?empty=true`. Rules files are read once too (`RulesText`).

## Cost

A temporary file as large as the list. A program that empties a list over HTTP must add the parameter.

## Test

`ConfirmedChangesTest.aListAndARuleCanComeFromAPipe` and `anEmptyBody…`.
