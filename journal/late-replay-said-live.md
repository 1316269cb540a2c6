# A rule said `live` while the matches of a long replay waited

**Found by** seeds 980721000000 and 980720100034 of the ordeal, in which alerts waited for 20 to 60 s.

**Cause.** A long replay alone is no lag, as the last owner has mostly decided its keys. It took eight late alerts within a second at one owner, or eight late keys. A slow replay brings them one at a time.

**Fix.** In a replay that is past its deadline, one is enough (`LateBacklogs`).

**Test.** `LateStatusTest.aLongReplayLagsOnceOneOfItsFewMatchesIsLate`.

**Cost.** A rule says `lagging` after more takeovers, until their replays end.

## What is left

An owner takes an alert whose events are over a minute old for the sign of a long outage, after which no time is promised, and shows no lag for a minute. In seed 980720100034 only a chain of takeovers had made it so old.
The log does not keep how long the coordinators were away, and we did not add that. `OrdealTest.aRuleLagsAfterAChainOfTakeovers` is expected to fail.
