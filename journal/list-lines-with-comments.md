# A line with a comment or a second column loaded, and never matched

## How it showed

A tester (a model) found it on real processes. `+88216 # satellite` and `"+88216",satellite` replaced a working list without a word.

## Cause

Only a whole line of comment was noticed, and only a comma or a semicolon right after a number.

## Fix

`ListFile` also refuses a trailing comment, and a further column after a number, an address or a quoted text. It does not cut them off, since an entry may be any text.

## Cost

A real entry of those looks needs the marker line, or `lists add`.

## Test

`ListFileTest.anEntryWithACommentOrAnotherColumn…`.
