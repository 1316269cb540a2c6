# Two gaps where nothing had expired

## A wait that only the standby had
Seed 4000003210001 with `--apart` gave a site a `gap` 18 minutes after its return. We expected the dating of late streams again, which had caused [the last two](late-records.md).
But the record was served 52 s after its `raised_at`, just after a promotion. So a standby had kept it ready, and the last owner had not owed it.

We printed each debt and its cause. One key had been open at the standby for 100 minutes, and waited for an answer that the owner had never asked for. Some site had been away all that time, so the standby had shed no window. Then those windows expired.
[That was known](hot-standby.md#a-needless-gap), and mended for keys that the owner's checkpoint does not name. But a checkpoint also names keys that wait only for an unheard site, and this was one.

| option | why not, or why |
| --- | --- |
| The checkpoint says which keys only wait for a site | It is exact, but changes a frequent command. Not built. |
| A standby drops a gap that the owner has not written within a minute | A promotion during the wait would still write it. Not built. |
| A standby counts no wait at all | A rule that lags does so in both teams, and the promotion would start its minute of grace anew. Not built. |
| **It counts none for an answer, while the owner's checkpoints go on** | Chosen. It can't ask for one, and the owner writes that gap itself if it waits too. |

If both did wait, the promoted owner owes the gap up to a minute later than the last one would have. A gap reaches up to five minutes ahead of what has expired, so the last one has usually covered that minute.
`RescanGapTest` has the case.

## From the beginning of time
On real processes with starved cores, a cluster of three minutes wrote 39 gaps that began at the least instant there is. The first came 7 s after a cold takeover.

We found two ways to that by reading. A key whose ends were opened from the beginning of time is charged with the oldest event that was reported since it opened, and `GapTracker` knew no such bound in two cases:

| case | now |
| --- | --- |
| A replay without a checkpoint is since the beginning of time too. | Nothing was reported before the log began. |
| The key's events were settled, and the log had since dropped its site's debt. | They were at most as late as a site takes them. So the gap comes only if the key has been open for about five minutes. |

A floor on every debt, at the cluster's founding less the lateness, would have bounded the gap and still written it.

`GapTrackerTest` has both. Eight staged runs with early cuts and takeovers showed neither before the change, so we have not proved that these were the run's causes.
