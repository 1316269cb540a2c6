# Each page of the pending list waited a second

## How it showed

The promise check had three clients read the list, 500 windows at a time, while a site was away in a storm. For up to 42 s, none of them got to its end.

## Cause

A shard gives a page when no key is due, or else after a second. In a storm some shard always has a due key, so each page took that second.
An owner works out one page at a time, and a question is given up after 3 s. So with three clients many pages got 503, and their clients began again.

## Fix

Only the first page waits a second. A later one waits a quarter of that (`PendingWindowScan`). It is as complete as before, since a page that does not wait for a key lists it as `evaluating`.

## Test

`BusyShardTest.aLaterPageDoesNotWaitAsLongAgainAndLacksNoneOfThoseKeys`.

## Cost

Under load, later pages have more keys as `evaluating`, and a client that pages without a pause takes more of the shards' time.

## What is left

Coordinators that have yet to read reports which are seconds old can give no complete page, and answer 503. `PendingInAStormTest` has that case, and it is expected to fail.
The list also waits for the replays, [as it must](few-matches-in-a-long-replay.md). We have not repeated the check on real processes.
