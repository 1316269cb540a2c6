# A killed sender's last batch came late, and was doubled

## How it showed

It was a known limit, which `WatchPropertyTest` had to step round: a stopped follower's last request could arrive after `send` had asked the site for its key.

## Cause

A site's "nothing under this key" was taken for final. The rows then left under another key, and both batches were saved.

## Fix

A sender that has all rows of such a batch, and finds them in no saved one, sends them under that batch's key (`SentRows.repeat`). The site saves only one of the two.
Nothing new is logged, so all is then just as if the first had arrived.

## What is left

If it has only some of the rows at hand, or other addresses, it sends them under its own key, and they are doubled if the batch still comes.
We worked through sending that part under the batch's key, and did not build it. The logs know a batch by its key and its length alone, so with two lengths in doubt under one key, a repeat's first answer could stand for equal rows further down, and those would be lost.
A site would have to give up a key for good, which its interface does not offer.

## Cost

One more request for each logged batch that a site lacks.

## Test

`SendAndWatchTest.aKilledSendersBatchArrivesAfterTheFollowerHasAskedForIt` and `aParcelThatWasUnderWayIsSentByHand`; `WatchPropertyTest`. `aKilledSendersBatchArrivesAfterTheFollowerHasSentAPartOfIt` is expected to fail.
