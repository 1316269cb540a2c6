# A text with a dotted i was taken for another key

## How it showed

An independent tester of the clients found it on real processes. Under `LOWER(LEFT(name, 4))`, a question with the very text of a matching event was answered with `clear`, if that text held an `i` and a combining dot.

## Cause

`LOWER` makes those two characters of a dotted capital I. To [understand keys that are copied from alerts](key-in-another-spelling.md), the pair was always counted as one, also in a text that had not been through `LOWER`.

## Fix

The pair counts as one only if the text is then a key as it stands.

## Test

`KeySpellingTest.anEventsOwnTextMeansItsKey`.

## Cost

None.

## What is left

A text can have two meanings: it is the key of one name as it stands, and as a name it has another key. It then means the first, since that key has no other spelling in alerts, and no one answer is right for both.
