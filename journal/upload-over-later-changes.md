# A long upload overwrote the changes that were confirmed meanwhile

## How it showed

A tester (a model) found it on real processes. While a file of four million entries was being sorted, an entry was added, or a short file was put. The long upload then replaced both.

## Cause

An upload took its place among the changes only once it had arrived and been sorted.

## Fix

It now takes its place when it is asked for. Its floor is the version of that instant, so later edits stay on top, and it yields to an upload that was asked for later.
Dates allow half a second for clocks, so the floor is also never later than the version that the request found on its arrival.
Adding an entry that is already there makes a version too, or an earlier upload would drop it.

Logging the start before the sort would miss the time on the wire, and would let a file with a bad line end another upload.

## Cost

An upload that overlaps an earlier one reaches the sites whole, not as a difference.

## Test

`ConfirmedChangesTest.anUploadThatArrivesLate…` and `ChangeHandlerTest.aListIsWhatItsMadeChangesGive…`.
