# A site that is left out at a promotion

## The problem
With [1,000 sites in a surge](a-large-carrier.md#what-stood-in-the-way-then), sites answered scans for over a minute after a promotion, and no new standby got a shard.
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

On the rig, 50 of 1,000 sites were cut off as the active location died in a surge, and returned 8 s later. These ran in turns on 32 idle cores, with seeds 9400 to 9402 and the examples' rules on a stream that is `LATE UP TO 6 HOURS`:

    ./insitu rig --sites 1000 --members 1 --cores 6 --carrier --phones 60000000 --heap 8000 --rules late.sql --late 14400 \
      --history 0 --storm ordinary --matches 2 --surge 15:35 --surge-times 4 --lose 8=s990-s994 \
      --slow s200:2000:15:65,s300:4000:15:65 --cut 30=s100-s149 --kill 30=active-location --down 8 --seconds 65

| | e09a2ea1f | 47f650401 |
| --- | --- | --- |
| statements that the sites restated | 457,000, 498,000, 517,000 | **0, 0, 0** |
| no warm standby after their return, s | 7.3, 7.2, 6.3 | 1.4, 1.0, 1.5 |
| the same when the slow sites had recovered, s | 2.5, 2.0, 2.0 | 0, 0, 0 |
| the two slow sites | unheard until then | heard |
| the active team's processor time, s | 75, 77, 73 | 62, 63, 60 |
| wire bytes per 1,000 events | 5,562, 5,603, 5,314 | 4,683, 4,599, 4,721 |
| late, of 130 | 4, 7, 2 | 4, 3, 4 |
| slowest alert, ms | 2,538, 2,830, 2,132 | 2,854, 2,693, 2,842 |

So the scans are gone, but no fewer alerts are late. Those that remain come when five sites are cut off at once, and when 50 are with the location. We did not trace the standby's last second.
On 58 machines, [the load now falls](a-large-carrier.md) after a location's loss in the surge. That build had other changes too.

25 seeds of the ordeal with faults of the standby broke no promise, from 10000000000020 on. Nor did 12 with slow sites as well and faults apart. Of eight that mix all features, three were late for their costly key only, as others were before.
Of 12 with slow sites and overlapping faults, 110000000000051 has two alerts that are late by 0.3 and 0.5 s, and had none before.
Seven of its eight sites are slow or cut off. Two of them are now taken back sooner, which sets the watermark back by 4 s while a third returns. We did not trace it further.

## What stands in the way
A site that was away during a *cold* takeover still owes its snapshot, and still costs the standby a whole copy when it returns.
