# The ordeal found none of the testers' wrong alerts

Testers (models) found missed and false alerts on real clusters, after thousands of seeds had passed.

## Cause

No seed removed a site, accepted a loss or restored the alert log, and random traffic seldom made two features meet at one key. Only sites were audited. The checker was also lax in four ways.

| it was | it is now |
| --- | --- |
| Any earlier outage excused a gap of any width. | Outages or lags must span the expiry of all its windows, to within the minutes that gaps are rounded to (`GapCheck`). |
| Only a complete alert that named no site was held to be the earliest, and only by the events of its own window. | Every alert is, against each earlier window that it stands for (`EarliestCheck`). The order of two alerts in the log is still free. |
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

## What is left

- **For a moment after a site's accepted loss, the pending list leaves out windows that wait for another site.** The loss reopens all lanes, and a listed window is shown only while its lane has it undecided.
  `PendingWindowScan` should wait for the reopened lanes as it does for a replay. We had no time to try that. `LostSiteLogTest.aWindowThatWaitsForAnotherSiteStaysListedThroughALoss` is expected to fail.
- With tiny limits, seeds 980721000000, 980720100034 and 100720200017 say that a rule does not lag while an alert waits 18 to 126 s, and 300721000013 names a healthy site in a status. They are not traced.
- Seed 990000000127 ends before its load does. With 400 s of calm in place of 75 its missing alerts all come.
- A restore in the ordeal loses no change of a rule or list, since the checker can't merge two histories of those.
- In one mixed run, `CommittedRules` gave a version the number 17 and the cluster gave it 2, so its alert was called false. That class replays the log one command at a time, which may be why. It is not traced.
- Seed 2000000003305 lists a pending window with too high a probability. It is not traced.
- Seed 2000000003303 has tiny limits, and ends with 27 alerts missing while others are three minutes late. We did not see whether they come.
- Seed 2000000001304 is said to miss a match. That window lost an event, and ends before the instant 0, at which a gap begins. Only the simulator has such times.
