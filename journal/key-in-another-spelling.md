# A matching key was called clear in another spelling

## How it showed

`12.5` was `clear` while `12.50` matched, and so was `["ana", 7]` beside `["ana",7]`. The empty key could not be asked for.

## Cause

The text in the address was looked up as it was, and a path with an empty last part had no route.

## Fix

`KeySpelling` reads the text by the types of the rule's key, and spells it as alerts do. What no event can have as its key gets 400. `/keys/` asks for the empty key.

## Test

`NodeTest.aKeyMatchesHoweverItIsSpelt`.

## Cost

`/keys/` no longer answers 404. The `key` filters of `/v1/alerts` and `/v1/pending` span rules of different types, so they still compare the text as it is, and take no empty one.
