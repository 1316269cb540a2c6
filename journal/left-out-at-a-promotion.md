# A site that is left out at a promotion

## The problem
With [1,000 sites in a surge](a-large-carrier.md#what-stands-in-the-way), sites answered scans for over a minute after a promotion, and no new standby got a shard.
A run of e09a2ea1f at the full size showed the same. Two slow sites were late at a promotion, and stayed unheard for 108 s. When they returned, all 64 shards loaded for 35 s, and alerts came 19 s after their beat. The next standby dropped the third of its keys that it had copied.

## The cause
We first suspected the replay by all sites that a returning site is owed. But only an *absent* site is owed one, and a warm promotion should have none. It made them itself.

The log can be ahead of the feed. So a site that became unheard before it had closed the promotion's beat [was treated as after a cold takeover](hot-standby.md#a-site-that-is-cut-off-at-the-same-moment). That was meant for a rare cut in the same second.
But a slow site is always behind that beat, and in a surge hundreds are. Each such site then cost all of this:

- It had to restate all its keys, and meanwhile every key needed a lookup.
- A slow site that owes a scan is not taken back, so it stayed out for as long as it was slow.
- An owner gives no shard while a heard site owes a scan, and a standby that has inherited one drops all its shards.
- The next promotion inherited the debt, and paid it with a replay by all sites.

## Options
| option | for | against |
| --- | --- | --- |
| Replay only from each site's own departure. | It was the suspect. | The snapshot and the lost standby stay. Not built. |
| The standby takes shards with their unfinished scans. | It also covers cold takeovers. | Each scan crosses a line twice, and the proof needs a new case. Not built. |
| Have the site restate the keys that it has spoken of since, as after a hole. | It is there already, and a standby can repair that. | It doubles the backlog of a long cut, and a slow site would still stay out. Not built. |
| **No scan at all** | The site's reports go on from the cursor, and bring all that the feed had not. | One more field in a position and in a copy's mark. |

Of all that absence does, only one thing was needed: to read the site's events from the log while it is away, so that their windows are held and listed. Such a site is now *unfed*, which means just that.
It ends when the site has closed the promotion's beat, and a copy inherits it.

## Results
In `StandbyFeedTest`, two sites are cut off at a promotion and one returns. No scan is sent, no piece is copied again, and the standby stays warm. A match that only the log knows of is still pending, also after a second promotion.

BENCH

25 seeds of the ordeal with faults of the standby broke no promise, from 10000000000020 on. Of 12 with slow sites as well, 110000000000051 has two alerts that are late by 0.3 and 0.5 s, and had none before.
Its faults overlap, and seven of its eight sites are slow or cut off. Two of them are now taken back sooner, which sets the watermark back by 4 s while a third returns. We did not trace it further.

## What stands in the way
A site that was away during a *cold* takeover still owes its snapshot, and still costs the standby a whole copy when it returns.
