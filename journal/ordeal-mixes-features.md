# The ordeal found none of the testers' wrong alerts

Testers (models) found missed and false alerts on real clusters, after thousands of seeds had passed.

## Cause

No seed removed a site, accepted a loss or restored the alert log, and random traffic seldom made two features meet at one key. Only sites were audited. The checker was also lax in four ways.

| it was | it is now |
| --- | --- |
| Any earlier outage excused a gap of any width. | Outages or lags must span the expiry of all its windows, to within the minutes that gaps are rounded to (`GapCheck`). |
| Only a complete alert that named no site was held to be the earliest, and only by the events of its own window. | Every alert is, against each earlier window that it stands for (`EarliestCheck`). |
| Only an identical revision was a repeat. | So is one that adds no event of a site that was unheard. |
| The engine's `PartialTest` said whether a wait was right. | The reference does (`PartlyKnown`). |

## Fix

The seeds from 2,000,000,000,000 on have `MixedKeys` and `Losses`. [The audits](../docs/lab.md#the-history-checker) run in every staged test.
A forged push can repeat a number, so the three tests with a lying site name it in `World.liars`. Its neighbours are still audited.

## Test

`CheckerTest`, and `OrdealTest.everyAnswerIsRightWhileFeaturesAndLossesMix`. `tools/planted-bugs` puts the testers' bugs back:

| bug | seed | what shows it |
| --- | --- | --- |
| A lost proposal's windows are dropped. | 990000000002 | `WindowAudit` |
| An event replaces an equal one. | 2000000000002 | `CoordinatorAudit`, and an alert's count |
| An archived event counts twice. | 960710010032 with `--apart`; two long mixed runs missed it | `CoordinatorAudit` |
| A revision takes a stale finding. | 2000000000008 | a wrong probability |
| A catch-up skips a weightless step. | 960610020233 | `InvariantAudit` |

`MixedKeys` was written with those bugs in mind, so this says little about others.

## What the first seeds showed

| seed | what the checker said | what we found |
| --- | --- | --- |
| several | The pending list leaves out windows after an accepted loss. | [Mended.](pending-in-a-reopened-lane.md) |
| 300721000013 | A status names a healthy site. | [Mended.](long-lookup-named-its-site.md) |
| 980721000000, 980720100034 | A rule does not lag while its alerts wait. | [Mended.](late-replay-said-live.md) |
| 100720200017 | The same. | **The checker was wrong.** One key waited for its own events, and was listed as `evaluating`, which is what is promised. `LagStatusCheck` now takes that for a single key of over 256 events that every page lists. |
| 2000000003305 | A pending window's probability is too high. | **The checker was wrong.** The window ended in an absence, 148 minutes ahead, and was held against a version that came after the page. `ListingCheck` now goes by the version in force at the page, and so also judges a version's first minute, which it had skipped. |
| 2000000003303, 990000000127 | Alerts are missing. | They end before their loads do, under tiny limits. With 700 s and 400 s of calm all alerts come, and the first is on time with the usual limits. |
| 2000000001304, 2000800001073 with `--apart` | A match is missed. | **The checker was wrong.** A loss spoiled those windows, but they end before the instant 0, where a `gap` record begins at the earliest. Such a record now reaches back its usual hour. |
| 300077300037 | Alerts are up to 19 s late. | It is on time with the usual limits. |

Three more excuses of the checker are gone. An alert that reached the log later stands for a skipped hit only if it was due by then. A loss explains no gap that is wider than its events' windows. And no rule may wait for a site whose removal is in the log.

## What is left

- A restore in the ordeal loses no change of a rule, since the checker can't merge two histories of those. It can [lose those of lists](one-order-of-a-lists-changes.md#in-the-ordeal).
- In one mixed run, `CommittedRules` gave a version the number 17 and the cluster gave it 2, so its alert was called false. That class replays the log one command at a time, which may be why. It is not traced.
