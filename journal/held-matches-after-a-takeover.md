# Held matches came late after a takeover

## How it showed
A site was cut off for under a minute, and the active location died meanwhile. The matches that had waited came 10 to 15 s after the site's return, where 5 s are promised.
So did those of an outage of all coordinators: the example in `docs/lab.md` had 7 late alerts.
It was found by the promise check.

## Cause
Only the replay finds such matches. It names every key that was mentioned since the checkpoint, in the order of their hashes, and each is looked up in turn. In a storm, about one such key in a hundred is a match,
and the whole takes far more than 5 s of the coordinators' processors. Going faster only makes live alerts late.

`LoadedTakeoverTest` went from 5.5 to 8.1 s with [the fixes of the clocks](strict-checks.md) for the same reason. They added no work, but moved one match to a later place in that queue.

## Fix
Before its replay, a site names its *suspects*: the mentioned keys that weigh more there than a first claim, or that coordinators had limited (`SuspectWeigher`). The owner adds the sites' weights up,
and looks the heaviest keys up first (`SuspectLookups`). Other bulk work waits for that, for at most 5 s. The weights decide no verdict, and the replay still names every key.

Three changes keep this from delaying live alerts. No new bulk work begins while the shards are over 60 ms behind. Scans and lookups have separate windows. The window of the scans grows only on parts that have filled it.

## Test
`LateAlertsTest.matchesThatWaitedForASite…` and `theMatchesOfALongOutage…`, and `LoadedTakeoverTest.noAlertIsLateAfterAllCoordinatorsRestart`. The figures are simulated, one run each.

| | before | after |
| --- | --- | --- |
| a return after a takeover, on very slow coordinators | 32 late alerts | none |
| the last match of a 5 s outage, on the same | 8.1 s | 2.2 s |
| the last match of a 55 s outage, on the same | 21.7 s | 4.2 s |
| the last match of a 50 s outage, with 16 sites and 240,000 phones | 13.0 s | 4.1 s |

## Cost
A new kind of scan in the link format. Each replay names the heavy keys twice and begins a round trip later, and a site reads those keys' pushed events to weigh them.

## What is still open
A match that weighs little at every site which has mentioned it since the checkpoint waits for the whole replay, as before.
`MatchesInAStormTest` shows that, and is expected to fail.
