# A matching key was called clear in another spelling

It was found by the review of commit 6c9dd5b.

## How it showed

`12.5` was `clear` while `12.50` matched, and so was `["ana", 7]` beside `["ana",7]`. The empty key could not be asked for.

## Cause

The text in the address was looked up as it was, and a path with an empty last part had no route.

## Fix

`KeySpelling` reads the text by the types of the rule's key, and spells it as alerts do. What no event can have as its key gets 400. `/keys/` asks for the empty key.

A review found two holes. The `key` filters of `/v1/alerts` and `/v1/pending` found nothing under another spelling, and now also select what the text means to each rule.
And under `LOWER(LEFT(city, 3))`, the very key of an alert for `İstanbul` was cut again and called clear, because `LOWER` makes two characters of `İ`.

## Test

`NodeTest.aKeyMatchesHoweverItIsSpelt` and `KeySpellingTest`.

## Cost

`/keys/` no longer answers 404. A filter that names no rule puts no plain text through a rule's `LOWER` or `LEFT`, since a search for one number would then find its whole range. The filters answer 400 to an empty key.
