# A paused member refused a valid batch for good

It was found by the review of commit 6c9dd5b.

## How it showed

A member that was paused while a column was added answered 400 to a batch that its site had just accepted, so the sender dropped it.

## Cause

It judged the batch by the streams that it had known before the pause.

## Fix

Before it refuses a batch's content or stream, a member makes sure through its log that the site has no later catalog. If it has, the answer is 503. A Kafka source does the same before it writes a dead letter.

## Test

`EventRoutesTest.aMemberThatIsBehindItsSiteRefusesNoBatchForGood`.

## Cost

A refusal takes a round trip within the site, and is a 503 while the member has no majority.
