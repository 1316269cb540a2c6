# One site's backlog filled its quota, and all verdicts waited

Found by an independent tester of the coordinators, and left open by [an earlier fix](listing-under-a-backlog.md).

## How it showed
A site came back from a cut with more undecided keys than the coordinator had heap for. Matches at a healthy site then took up to 5.5 s on real processes.
In the simulator they took up to 39 s when a second site returned to a full heap.

## Cause
A site is heard again once its reports are up to date. Much of its backlog comes only after that, as the answers to pulls. A report that did not fit the quota (`SiteQuota`) was dropped,
and no shard had a watermark until the site had restated its keys. The restatements did not fit either, because the heap was full of keys that waited for the watermark.
The site was left out as stalled only after 5 to 20 s, and all began again when it returned.

- Most of these reports would have fitted a moment later. They are charged for opening their keys until a shard finds that those are open already.
- The backlog of an unheard site could take all the room, so that a heard site's next report was dropped.

## Fix
- A report without room waits, for up to 3 s (`RefusedReports`). All sites that wait share a queue of an eighth of the budget, and what does not fit there is dropped as before.
- The reports of an unheard site stop at 1.875 budgets, which leaves an eighth for those of heard sites.
- A site that is still sending the backlog of an outage is left out half a second after its reports first had no room, until all of them have been taken or restated.
  It counts as such if that happens within 5 s of its return. Alerts name it as `unheard`, and are revised as usual.

Any other site is not left out any sooner than before, since a coordinator's want of heap is no reason to name it.
At first a site counted as sending a backlog for as long as its keys took half of the budget. A review found that it could then be named long after it had sent all of it. `RefusedReportsTest` has that limit.

## Test
`FullQuotaTest` has one site's backlog, two sites' backlogs, and a site without an outage that must stay heard. Before the fix, matches at the healthy site were late in all three.
The simulator can now make the quota small, so that a few thousand keys fill it.

## Cost
- A returning site can be heard and unheard in turns while its backlog is worked off, so more alerts name it, and more are revised.
- An event in a report that waits, or was dropped, is not known to the shards. So once its site is left out, a match that the other sites prove is alerted and later revised,
  and is not held for that event. That was so before when a site was left out as stalled, but it now begins sooner. We saw it in the ordeal, with both builds changed to refuse reports at random.
- Waiting reports can take an eighth of the budget beside the quota.

## A backlog in the shards' mailboxes
On slow processors, a returning site's 6,000 statements made matches elsewhere take up to 5.4 s, although the heap had room. Credit was renewed as soon as a report was read, so the whole backlog stood in the mailboxes, where nothing can pass it.

While batches wait there for over 200 ms, an unheard site that has sent most of them now gets further credit only when they are applied (`ReportReceiver.holdsUpShards`). Its backlog then takes longer.
`FullQuotaTest.aBacklogOnSlowProcessorsHoldsUpNoMatchAtAnotherSite` was expected to fail, and its slowest match now takes 1,993 ms. That is close, as a single report of a thousand statements takes those workers 0.7 s.

## What is left
A heard site that had no outage can fill the quota all by itself. Its reports then [wait for credit](credits.md), and other keys' verdicts go on for as long as its [previews](previews.md#what-is-left) do.
After that they wait, until there is room or the site is left out as stalled. Leaving it out at once would name a healthy site, and pass over events that should hold a window.
`FullQuotaTest.norDoesOneWhoseReportsOutgrowItsPreviews` is expected to fail.

Before the review's change, we ran the tester's case again on real processes for 80 s, with 96 MB of heap and all twelve nodes on four cores. **It was no better:** 8 of 40 matches at the healthy site took over 2 s, and the slowest 5.7 s.
That one and two others came while the returning site was unheard, so its dropped reports can't have held them up. The shards were seconds behind, but we did not trace the cause.
No coordinator died and there was no `gap`. Two thirds of the backlog's alerts were still to come when we stopped.
