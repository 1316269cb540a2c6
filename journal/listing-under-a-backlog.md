# Under a backlog, the pending list and the rules' status left out what was owed

Found by independent testers of the coordinators.

## How it showed
A site came back from a cut with 130,000 heavy keys, while another site stayed away. The coordinators had about 100 MB of heap.

1. `/v1/pending` answered 200 with thousands of windows missing that had neither an alert nor a verdict.
2. The rules said `live`, and the lag metric stayed low, while thousands of alerts were still to come.
3. The log got two `gap` records, although nothing had expired.
4. Alerts paused for 15 to 20 s, and matches at a healthy site took up to 36 s.
5. `/v1/pending` answered only 503 for minutes.

## Causes
1. A window left the list when its site returned, and not when it was decided. A shard remembered that its replay had once been complete, and so did not wait for that of a
   site which returned later. Parked keys were not looked at.
2. A rule lagged only if a site had a backlog for it. Work that waited in the coordinator did not count.
3. A claim for late events can reach back beyond the last hour. A key that then waited a minute for its lookup had ends that expired, and got a `gap` whether or not an event lay there.
4. The site's quota charged every statement for opening its key, for up to two seconds. The answers to thousands of pulls are on keys that are open already, but they
   filled the quota. Reports were then dropped, even empty ones, and no shard had a watermark until the site had restated those keys.
5. The keys that a replay named stayed open until their lookups. So the replay rested, and the chores of each beat on 30,000 open keys kept the lookups at their slowest pace.
   A shard also answered only when no key was due.

## Fix
1. A listed window stays until it has its alert or is ruled out (`PendingLister`), and shows as `evaluating` once all sites are heard. While a site is unheard, a page waits for every replay.
   Any key whose verdict has been in progress for a second is listed as `evaluating`, also if it is parked (`PendingWindowScan`).
   A key that only waits for its lookup in a replay is listed if it may have to wait for a site, or if the client asks for that key.
2. A rule lags once such work has lasted 5 s and several keys were alerted late or had no room, and until that work is done (`LateBacklogs`). The lag metric follows it.
3. Such a key owes a `gap` only from the oldest event that it can have, as a pending one does.
4. A shard gives that charge back when it finds the key open (`SiteQuota`), and a report without statements is not dropped for want of heap.
5. When the heap is short, a replay's keys are parked until their lookups come (`KeySpiller`). A page that has waited for a second goes before the due keys, and lists them as `evaluating`.

## Test
`ListedBacklogTest` has a case for each of the first four, and its case of a takeover also needs the replay to go on. It checks that no owed key is called `clear`, which never happened.
`BusyShardTest` has keys that are always due.

On real processes, with 112 MB of heap and a takeover before the site's return, the 16,250 alerts took 82 s. Before, 5,000 had come after 70 s.
No match at the healthy site took over 2 s. The list answered 503 for the first 15 s, where it had answered 200 with up to 2,900 of 3,250 held windows missing.

## A bug in the first fix
In one real run after a restore, three windows stayed listed as `evaluating` for good. Their keys had been decided and closed, and were opened again by new events before the list's turn came.
The list kept the windows for the evaluation that was in progress, but the reopened key did not know that it had any. `PendingLister` now remembers such windows itself, and looks at them after the key's next evaluation.
`HeldMatchesTest.windowsThatTurnOutToBeNoHitsLeaveTheList` shows it. It was found while the fixes for held matches were checked. Remembering takes a few hundred bytes for each such key, which the budget does not count.

## Cost
- While one site is unheard, `/v1/pending` answers 503 until another that has returned has named its keys, if there was a takeover during its absence.
- The list is longer under a backlog, and a page can take over a second.
- Once the rule lags, the keys of a replay wait for an idle worker. The status stays `lagging` until the replay is done, which can be long after the last alert.

## What is left
- While a site is unheard, a page lacks the keys of a replay that wait for no site and have yet to be looked up. [With all sites heard, it waits for them](few-matches-in-a-long-replay.md). If several of them are late, the rule has a `lag_ms`.
  We tried listing all that were named. A client that paged through those 113,000 keys slowed the replay to a fifth of its pace, and had not reached the end after 90 s. `ListedBacklogTest.theWholeListHasTheMatchesThatAnOverdueReplayHasYetToLookUp` is expected to fail.
- We also ran the case without a takeover, with 96 MB of heap and all twelve nodes on three cores. The site's reports were still dropped and restated, so it stayed `unheard` for 85 s, and the last alert came after about 140 s.
  No client got the whole list in the first 130 s, and those after that were complete. In a shorter run, 8 of 38 matches at the healthy site took over 2 s, and the slowest 5.5 s. Before the fix it was 12 of 30, and 8.3 s.
- Where the processors are slow, taking in a backlog delays other sites' matches. `FullQuotaTest.aBacklogOnSlowProcessorsHoldsUpNoMatchAtAnotherSite` has that, and is expected to fail.
  [Asking only for the restatements that fit](two-backlogs-stall-a-small-heap.md) cut the slowest match of that case from 53 s to 18 s.
- A heard site's report that did not fit the quota was still dropped, and all verdicts then waited until its keys were restated. That [has its own entry](full-quota-stalls-all-keys.md).
- Coordinators that have yet to read reports which are seconds old can give no complete page, and answer 503. `PendingInAStormTest` has that case, with 40% more work than they can do.
- The first fix also called rules `lagging` that were not. That [has its own entry](lagging-without-a-backlog.md).
