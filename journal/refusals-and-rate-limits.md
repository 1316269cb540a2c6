# Refused records held up a webhook, and a rate limit stopped it

## How it showed

A tester (a model) found both. A receiver that answered 422 to 100 alerts got the good one behind them after half an hour.
One that allowed three posts at once, and had refused three alerts, never got another.

## Cause

Each of a record's five refusals was a failure, followed by a pause that only a success shortened, so each record took 50 s.
And after any failure all records that were set aside went first, from the oldest. They used up the receiver's allowance, and the 429 of the next record began that anew.

## Fix

Refusals are counted for each record, in and out of its turn, and a failure between them no longer resets the count. Under a rate limit it could otherwise never reach five.
Pauses follow refusals only if no record was set aside in the last minute. We kept them for the first, since a key that is locked for a second should not lose its order.

A round over the records that are set aside (`SetAside`) ends at a 429, and goes on from there. A waiting record gets an answer between two rounds, so neither kind can starve the other.

The old order had a purpose: a receiver that refused everything should get it in order once it is mended. Now a success that follows a refused record is followed by one more try of that record, and if that succeeds, by a round from the oldest.
A round after every such success would be quadratic when good and bad records alternate.

## Cost

A receiver that refuses everything gets five posts for each record at full speed, where it got one in 10 s. Once it is mended, up to 64 records may come before those that were set aside.

## Test

`WebhookTest.ofManyRefusedRecordsOnlyTheFirstCostsPauses` and `underARateLimitNeitherNewRecordsNorThoseSetAsideStarve`.
