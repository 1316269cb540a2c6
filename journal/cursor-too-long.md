# One long key made the rest of the pending list unreachable

## How it showed
An independent tester found it on real processes. A key of two texts, one with 1,024 control characters, ended a page of `/v1/pending`. The server refused that page's own `next` as too long, so the keys behind it could not be listed.

## Cause
A request's line had room for a key of one text. A key can have four, and JSON's escapes make a control character six bytes long.

## Fix
The cursor is compressed, which takes the escapes out again, and a request's line may have 16 KiB.

Another tester then showed that a short cursor could unpack to so long a key that other clients' questions got 429 for seconds. A cursor must now be valid UTF-8, and one question holds up ordinary ones for at most 0.9 s.

## Test
`CoordinatorRoutesTest.aPageCanEndOnTheLongestKey` and `aKeyOfFourFullTextsCanBeAskedFor`, and `GreedyReaderTest.norCanOneShortCursorThatHoldsAHugeKey`.

## Cost
Each connection can hold 8 KiB more. A key with thousands of quotes or control characters still can't be named in a request, and gets 400. Room for it would let callers without a token hold 64 MB.
