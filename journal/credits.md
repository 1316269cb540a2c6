# Credits in place of dropped reports

## The problem
A report that a coordinator's heap had no room for [waited, or was dropped and restated](full-quota-stalls-all-keys.md). Either way its events had arrived, but no shard knew them.
Once their site was left out, a match that the other sites proved was alerted, although its window held such an event. Promise 5 forbids that.

`CreditsTest` overfills a small heap from one site, cuts that site off, and completes matches on 180 of its keys elsewhere. At 13a6be9d, 82 alerts went out that should have waited.

## Options
Only the last was built.

| option | why not, or why |
| --- | --- |
| Log the events of a refused report, and drop the rest | Five lines. But a site that floods would then fill the log and the mailboxes instead, and restating stays. |
| Stop reading the site's connection | Its probes share that connection, and teammates share one for all sites. |
| Tell the site to stop | A fast line holds megabytes, and each byte on it can take a hundred in the heap. |
| Each owner grants credit for its own shards | The site would have to hash every key once more, and follow the owners' changes. |
| **The gateway grants credit, and any owner can withhold it** | One number for each feed. |

## The design
- A subscription names a report and a credit. The site may spend that much from that report on, and its last report may overdraw it. Such a grant means the same to any leader, on any path, and if it comes twice.
- The gateway fills the window when half is spent. The window is a sixteenth of the budget, or less if all sites together would hold over a quarter of it. With 400 sites and three heaps of 8 GB, that is 6 MB, or 3,500 pushed keys.
- An owner without room for a site says so to its gateway every 100 ms. It does so early enough that two more windows and a report still fit.
- A site that waits says so every 100 ms. That is its sign of life, and it repairs a lost grant. A report without statements is free.
- A site that has just returned is left out once its report has waited half a second, as before. That now takes one condition, and `RefusedReports` is gone with its shared queue and two timers.

## What is still dropped is logged first
Level 8 has no credits, and restatements have none at any level. So we also built the first option: the events of a message that the quota drops go to the shards, which only log them.
So do those of reports that come merged with old ones, and of a restatement that has passed a lost report. `CreditsTest` now runs at each level.

With credits, a site may have only an overdraft's worth of such events waiting, so a stolen member can't fill the mailboxes. At level 8 only its line limits them.
Holding all verdicts while such a site is away would need no memory, but would stop every alert for the whole cut.

## What is left
- The quota still drops what a site sends beyond its credit. Only a stolen member does that, or any site while the cluster is at feature level 8, where there are no credits.
- Each such site can take an eighth of the budget and 3 MB more than before.
- Restatements are paced by what is asked for, and not by credits. One that does not fit is still dropped, and asked for again.
- A heard site that waits for credit still holds up all verdicts, for up to 5 s.
- The code did not shrink. The grants take more lines than the waiting did.

# Backpressure that did not hold

In the [first probe at full load](full-size-on-limited-lines.md), keys waited 30 s while 382 of 400 sites were refusing batches. Yet the median acknowledgement took 35 ms.

A batch's pushes are estimated from 32 of its events, and a batch with none was always admitted. In a storm 2% of the events are pushed, so half of the samples have none. Each retry drew a new sample, and so a refused batch passed at its second try.
The rig had not shown it, since its sites offer a batch only every 100 ms.

While the coordinators have slowed a site down, a source with a backlog is now refused whatever its sample shows. A light source has no backlog, and passes as before.
Counting every event of such a batch would spare its harmless batches, but would make an overloaded site's work dearer.
