# Takeovers at a storm's peak, with a site away

In [the last run](full-size-takeovers.md), alerts were late for as long as a successor loaded. The rig can't hold 30 million phones, and its sites share a few cores, so they fail first. So we asked many machines:

1. Are alerts on time during a load, with a site away?
2. Does the analysts' load delay an alert where 400 sites have cores of their own?
3. Does a run without the death of a coordinator keep every promise to its end?

Each run had 400 sites of one member on 41 machines, nine coordinators of 8 cores and 8 GB, 2 million events a second, and a `mixed` storm from second 5. One site was cut off from about second 50.
**None of them has a checker's verdict.** The figures are from the nodes' metrics and profiles, as we noted them at the time. The raw results are lost.

| run | what happened |
| --- | --- |
| 34565ea8, seed 61 | A host took 60% of one coordinator's processor time at the peak. The takeover that followed [collapsed](forecast-of-lookups.md#at-the-full-size), and the senders gave up. |
| 40be63e9, seed 67, without the forecast | Alerts were on time until a coordinator was killed, at second 645. Its shards took from 65 s to over 80 s to load. The location was killed at 725, and that load took 70 to 105 s. |
| 3dad93ce, seed 71, with no kill | Our own machine was shut down during the run, so question 3 is open. |

## Loads
The answer to question 1 is no. While the location's shards loaded, nearly all alerts were late, and the pending list gave no answer for 25 s. While the one coordinator's did, shards queued for 3 to 6 s,
so the alerts of those that had not moved were late too. An owner had 330,000 open keys.

Evaluations starved the load: `decideAmongHeard`, `Windows.search` and `PendingLister` led the profile. Yet the shards' threads used only 3 to 4 of the 8 cores.
We would next bound the evaluations during a load, and let live statements pass the parts of snapshots.

## Analysts
Seconds 200 to 380 of the first run had ten consoles, 20 investigations a second, and backtests of the mistyped rule. Each of those read 404 to 567 million events, moved about 500 MB, and stopped after 80 to 94 s.
No alert took over 1.5 s at the one coordinator whose metrics we read. The links carried 3,539 bytes per 1,000 events meanwhile, against 285.
