# A rule said `live` while the matches of a long replay waited

**Found by** seeds 980721000000, 980720100034 and 2000800000095 of the ordeal, in which alerts waited for 20 to 60 s.

**Cause.** A long replay alone is no lag, as the last owner has mostly decided its keys. It took eight late alerts within a second at one owner, or eight late keys. A slow replay brings them one at a time.
And an owner took any alert whose events were over a minute old for the sign of a long outage, after which no time is promised. Short outages in a row make matches as old.

**Fix.** In a replay that is past its deadline, one is enough (`LateBacklogs`). A long outage must also show in the beats that the log has heard (`HeardHandler`).

**Test.** `LateStatusTest.aLongReplayLagsOnceOneOfItsFewMatchesIsLate`.

**Cost.** A rule says `lagging` after more takeovers, until their replays end. So it may if a coordinator restarts in the minute after a long outage, as it forgets that.

**What is left.** In seed 980800010390 with `--apart`, one small key waits for 22 s during a load, and its rules say `live`. The pending list has it as `evaluating`, and the seed passes with the usual limits.
We did not make one such key enough. A key that floods can be as slow to look up, and must not make its rules lag. The checker still reports it, as the key is not a busy one. Our attempts to stage it with fewer features gave no slow load, so `OpenSeedsTest` has that seed. It passes since [known hits get their lookups](lookups-in-debt.md), but the status is worked out as before.
