# Two backlogs at once stalled a coordinator with a small heap, or ended it

## How it showed

An independent tester cut off two sites, saved tens of thousands of matches of a `WAIT FOR ALL SITES` rule at each, and healed them 6 s apart. All twelve nodes shared two cores.

- With 144 MB of heap, both sites stayed `unheard` and no alert came for 325 s, until another coordinator took over.
- With 104 MB, the active coordinator collected garbage for 110 s without being replaced, and then ran out of memory. Its successor raised all 42,192 alerts, each right.

Both also happened before [reports could wait for room](full-quota-stalls-all-keys.md).

## Causes

We traced it on real processes and in the simulator.

1. **Restatements piled up.** A site whose reports were dropped was asked to restate all their keys at once. When a page did not fit it was asked anew, but it went on with the earlier answers too.
   Some 15,000 statements a second were sent, decoded and dropped. That took the processors from the shards, which got a tenth of a core. A key can be parked only once it has been evaluated, so hardly any was.
2. **Each further backlog added to the quota.** A site that held less than half as much as another was never refused. The second backlog thus took a whole budget beyond the limit of two, and a third would have taken another.
3. **Whenever the unheard sites changed, all listed keys were opened again** (`ListedKeyScan`), parked or not, and no quota applied. In the simulator they took 3.6 budgets.
4. **The quota admitted 64 MB however small the heap was.** With the fixed needs, that is more than a heap under 112 MB has.
5. A report could wait for room only in the first 3 s after its site was refused. Later ones were dropped at once, and each set the restatements back to their start.
6. Room that the shards had made was not used until the next round, a second later.
7. **A backlog waited for an idle worker, and the chores for its own keys left none idle.** With the first six mended, a run on a busy machine had 7,052 of 40,000 alerts, and then none for over 150 s, while the rule said `lagging`.
   In a later run that counted the turns, the workers were hardly ever idle. A third to two thirds of their time went to `KeySpiller.tick`, which counted a shard's heap about ten times.

## Fix

1. A site that has been refused is asked only for as much as there is room for, and for nothing while there is none (`RecoveryScheduler`).
2. Light sites that are unheard or have just returned share a margin of an eighth of the budget (`SiteQuota`). The lighter a site is, the longer it gets some, so a flood does not keep another site from returning.
   A light site without an outage is not refused, as before.
3. That scan stops when the open keys take 1.5 budgets, but for one step a second (`KeySpiller`).
4. A real coordinator's quota goes by its budget, down to a budget of 16 MB, which is that of a 64 MB heap (`MemoryBudget`).
5. The 3 s count from the last report that had room (`RefusedReports`).
6. While a site is refused, the quota is counted anew as soon as all shards have done their ticks.
7. Postponed keys that have had no idle worker for five ticks get a turn at each further tick (`ShardProcessor`). A tick counts the heap again only after it has parked or spilled keys (`KeySpiller`).

## Test

`FullQuotaTest.twoBacklogsOfARuleThatWaitsForAllSitesAreWorkedOff` had no alert for a minute after the second return. `SiteQuotaTest` has the causes 2, 4 and 6, `ParkedWindowsTest` has 3, and `RefusedReportsTest` has 5.
`PostponedBacklogTest.choresThatLeaveNoWorkerIdleDoNotHoldUpTheAlerts` has 7.

We ran the tester's case on real processes with 104 MB of heap, 40,000 matches and four cores of a busy machine. Both sites were heard 75 s after the second return, and 27,000 alerts had come when the run ended, 130 s later.
The live heap was 71 MB, and no coordinator ran out of memory. The alerts of that run were not checked against the events. On two cores, a build with most of the fix made steady progress, but had not heard both sites after 200 s.

With the turn at each tick, but still with the repeated counting, we ran it again on four cores that a build was also using. All 40,000 alerts had come 276 s after the second return.
Checked against the events, none was false, doubled or missing, and each had the right probability. No coordinator ran out of memory.

## Cost

- A second backlog gets less room, so more of its reports are dropped and restated.
- A refused site's restatements come a part at a time, and wait at the site behind its reports and urgent answers.
- While the heap is short, the rows of the pending list are brought up to date more slowly after a cut or a return, and so the alerts of parked keys can come later.
- Under 112 MB of heap, reports are refused sooner.
- Once no worker has been idle for five ticks, a backlog takes a turn of a few keys in each shard and second from the other rules.

## What is left

- On starved processors the sites can be `unheard` for minutes, and become so again while their answers fill the quota. A rule that waits for all sites raises no alert meanwhile. In the last run, the alerts paused twice for about 50 s.
  A small heap is enough for that. With a budget of 4 MB and processors that cost nothing, the simulator takes 170 s for 40,000 matches, and names a site for most of that time. `FullQuotaTest.theirSitesStayHeardOnceTheyHaveSentThem` is expected to fail.
- Such a backlog is still [worked off slowly](listing-under-a-backlog.md#what-is-left). Each second's chores still pass over all open keys several times.
- Several light sites that had no outage can still pass the quota together. Their sources are refused long before that.
- `PendingLister` remembers a few hundred bytes for each listed key that waits for an evaluation, which the budget does not count. In the one histogram that we took, with 16,000 keys open, it was at most 789 keys.
