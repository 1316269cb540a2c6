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

## Further causes
Later promise checks still had held matches that were up to 41 s late, in a storm with changes of rules and after a restore. We traced those scenarios on real processes, with throwaway lines
for each lookup and evaluation and with Flight Recorder. That was on only four cores, so the tests' figures below are simulated, one run each.

| what we saw | the fix | its test |
| --- | --- | --- |
| The last matches to come were *known* hits. The pending list showed them with their probabilities, but they waited in turn among thousands of the storm's pending keys, first for a lookup and then for a worker. | Keys with a listed hit are looked up before all suspects (`ListedKeyScan`), and have a queue of their own (`DueKeys`). Under a rule that has lagged they wait for no idle worker. | `HeldMatchesTest.thoseThatAreKnownToBeHitsComeFirst`: the last match came after 6.7 s, or 18.6 s with a takeover. Both are now 0.7 s. Also `SharedWorkersTest.aHeldMatchWaitsForNoIdleWorker…`. |
| A returning site's backlog counts as late reports, and makes keys wait. Either made the owner pause the rules that the site had missed, and halve their pace. A restore makes a site miss all rules. | For 10 s after its return, only a lack of room pauses a site's catching up with a live rule (`RulePauser`). | `HeldMatchesTest.aSiteThatHasJustReturned…`: 6.1 s, and now 3.6 s. |
| After a restore all sites open all rules anew. Some 200 keys waited for an idle worker, so a site was paused again and again, and one rule stood at 97% for 18 s. | A live rule is paused for its queue only if that has over 16 keys for each shard, or if the owner has been behind for three rounds. | `SharedWorkersTest.aLiveRuleThatLagsIsPausedOnly…` |
| A quarter of the shards' time went into the count of their heap, which each second found the heaviest site of each open key three times over. A cut in a storm leaves thousands of keys open. | A key keeps that site until it changes. The count took 3% in the next profile. | `KeyStateTest.theChargedSiteIsWorkedOutOnlyAfterAChange` |
| On a busy machine some queue passes 40 ms several times a second, so the `BulkWindow` stayed at its floor: one kilobyte for all sites in each round trip. | After a return, and in the first 5 s of a long replay, it puts up with 120 ms and grows faster. | `BulkWindowTest.aBusyCoordinator…` |

We also tried 200 ms, a floor of 8 kB, and the same hurry in every replay of over 15 s. Each made live alerts late on the very slow coordinators of `LoadedTakeoverTest` and `LateAlertsTest`.

These fixes cost live alerts up to 120 ms more in each queue while a return is worked off. A costly rule that a site has missed can't be paused there for 10 s, though its pace still bounds it.

## A returning site sent its backlog many times

We found this while we traced the late matches of a replaced rule in the simulator. A gateway tries to reach an overdue site every 400 ms, on three paths, and a link keeps its messages for 2.5 s.
So about six tries arrive together on each path when the cut ends, and each set the site's feed back to the start of its backlog. The line carried that up to ten times over, and the gateway decoded every copy.

A feed now answers only the first of the tries that ask for the same backlog within 200 ms. When the gateway chooses its path, it also passes over what the gateway has had by another (`Feed`).
To the gateway, both look like the loss of copies that it would have thrown away. Reports that are under 4 s old are sent as before.

`ReturningBacklogTest` counts the pushes on the line: about 9,000 for a backlog of 3,000, where there were 25,000 to 29,000. With 20,000 phones on a 1 Mbit/s line, a held match came after 1.6 s in place of 2.2 s, in one simulated run.
The cost is that a try which comes within 200 ms of a lost answer is not answered, so that the gateway needs one more.

Each path still carries one copy until the gateway has chosen. We tried to send nothing but the greeting until then, and dropped that: the silence made the gateway try again,
which began the wait anew, and a site that could be reached only by a detour sent one report in 300 ms.

## What is still open
[Later work](hits-first.md) mended most of what follows.

A match that weighs little at every site which has mentioned it since the checkpoint waits for the whole replay, as before.
`MatchesInAStormTest` shows that, and is expected to fail. Even at the pace that made live alerts late, its last match took 9.7 s.

Weights do not tell the other matches from a storm that hovers at the threshold. In one traced run, about one suspect in nine of those that weighed over 1 was a match.
So a match that is not known as a hit before its site returns still needs most of the storm's keys evaluated first, and is late if the owner's cores can't do that in 5 s.
During a cut in a storm, the shards took six to nine times the processor time that they took before it, about a quarter of it for the pending list. A rule's backlog then gets next to no idle worker.

In an independent check after these fixes, a rule that was replaced during a cut in a storm still had alerts up to 42 s late. By reading, a match that needs the absent site's events is no known hit, so it waits for an idle worker with all other keys of the rule that lags.
After a takeover the old version's keys join that queue too, since a lag is logged by the rule's name. `HeldMatchesTest.soDoThoseThatNeedTheSitesEventUnderAVersionThatItMissed` shows late matches of that kind, and is expected to fail.

When we traced that test, most of its delay came from the three copies of the site's backlog, for each of which the simulator charges the full work. With only the direct path healed, its matches come after 3.3 s.
If the site is also slow to catch up with the version, so that the keys do wait for an idle worker, they come after 12.7 s.
We then tried to let the waiting keys take turns by the weight of their pushed events. That gained 0.1 s, and was dropped. It seems that a match waits behind the answers to the storm's pulls, whichever key is evaluated first.

A rule that was not replaced is hit too, once it shows as lagging after a takeover: its replayed keys get no turn while the storm keeps every worker busy. On overloaded machines, their alerts were up to 57 s late.
A fixed share of the workers for them would be taken from live alerts, so we did not build that.
