# One broken link stopped the alerts

It was found by the review of commit 6c9dd5b.

## How it showed

Each of these lasted for as long as the fault did, often while the rules said `live`.

- The link between the active coordinator and the alert log's leader broke, and no alert came.
- One member of the active team lost the wide area, and no alert came. With one team, healthy sites were named as `unheard`.
- The link between two teammates broke, and a quarter of the alerts stopped.

## Cause

A coordinator kept its work for as long as it sent heartbeats and had once caught up with the log. Nobody asked whether it could still do that work.

## Fix

A coordinator stops being fit, and so gives up its shards and its sites, if it can't reach something that another coordinator can.
It says why in `/ready`, in its log and in `insitu status`. What nobody reaches is held against nobody, so an election or a site's failure moves no work.

| what it can't reach | how it knows | when it returns |
| --- | --- | --- |
| the log's leader | It has not heard the leader for 0.75 s, and for 0.45 s more the heartbeats of another voter say that this one has (`CutDetector`). | When it hears a leader. |
| a site whose gateway it is | For [0.2 to 0.8 s](first-moment-of-a-cut.md) it has had no report by any path and no answer to its probes, while the site's leader answers another coordinator (`CutDetector`). | When the leader answers it, or when no team has served for 2 s. |
| a teammate | The teammate's heartbeats come by way of other coordinators, which they do only while one of the two misses the other. The later of the two in the team's list gives way (`TeamSplitDetector`). | When those heartbeats end. |

Reports pass between teammates on another connection than heartbeats. So teammates probe each other on that, and [0.7 to 4 s without a probe](first-moment-of-a-cut.md#a-connection-between-teammates) also count as a broken link.

All these times stretch with the slack of a coordinator that is short of processor time.

With fewer than three locations, one of them may call a site unreachable by itself. So there two of its members must have probed in vain.

What a coordinator has heard no longer counts from the moment at which it lost the log's leader. If the log has no leader at all, `GET /v1/rules` therefore
answers 503 within about 2 s, where it used to say `live`. So it does if an owner gets nothing of a site that is not `unheard`.

These further cases showed when we cut two links at random, or let a site's leader choose whom it answers.

- A site that had been given up was not probed, so a gateway that lost the wide area meanwhile kept it unreachable. Such a site is now probed for 3 s in every 12.
- A member gave way to a teammate that heard nothing, and then nobody worked. One that can commit no longer gives way to one that can't.
- A member that heard nobody, but was still heard, kept its shards. One that hears neither the log's leader nor any other coordinator is no longer fit.
- A stolen leader of a site drove out each gateway in turn, without end, by answering all coordinators but that one. If the site's followers answer a gateway,
  it now gives way only to a teammate, since other locations can carry the reports. If that happens twice within two minutes, it stays out for a minute.

## Test

`BrokenLinkTest` cuts single links in the simulator, one way and both, with one, two and three teams. It demands the alerts, that no site is ever `unheard`,
that no work moves a second time while the cut lasts, and that all members return when it ends. It also takes the log's leader away for 5 s, in which no work may move.
It has a test for each of the further cases.

## Cost

- Such a fault is noticed later than a death. Alerts that fall into its first second or two can miss the 2 s.
- A heartbeat has two more fields. While a teammate is away, the first member of its team sends ten more small messages a second to each other location.
- The coordinator that gives way does nothing until its link is mended, although most of its links work.
- A site that is away costs some 150 probes in 12 s, and if its gateway has meanwhile lost the wide area, it is heard up to 12 s late.
- With fewer than three locations, a stolen leader of a site can still make all but one member of a team give way, about once a minute.

# Links between locations

Three ordeals with `--apart` were late, and 85 further ones showed more. Each change has its own seed or case in `BrokenLinkTest`.

| seed | slowest alert | cause | change |
| --- | --- | --- | --- |
| 40009930011 | 4.7 s | The lead had lost the log's leader and gave way. Its mirrors then chose that very leader as their voter, and needed 3 s to go stale. | A mirror prefers a voter on a sound link. |
| 40009930013 | 2.3 s | The lead waited 450 ms to rule out an election. | If a location that commits has lost touch with it, a standby takes its team for dead at once. |
| 40009930004 | 2.1 s | A deaf site leader's patience was 400 ms, and the gateway's second try came after 398. | It is 350 ms. |
| 40052000014 | 2.1 s | A short cut had raised that patience to 700 ms, 50 s before. | A reading counts for 10 s. |
| 40052000110 | | When a lead died, its mirrors took themselves for deposed for a few milliseconds, and dropped their shards. Real mirrors notice the loss of their voter too late for that. | A mirror waits twice as long. That seed is still 339 ms late, through a lookup of several pages. |
| 40052000136 | | A deaf site reported only to a mirror that could not reach its lead, so its events held no window. | That mirror follows another voter. `SentEventHoldsItsWindowTest` has the case. |

## Alerts take a detour to the log
If only the way from the log's leader to the lead breaks, every other node sees nothing wrong, and the lead needs 1.2 s to give way. An alert that was about to be committed then took 2.5 s.

| option | why not, or why |
| --- | --- |
| Standbys depose any lead that can't commit for a round trip | It gains 250 ms, and a slow election would cost the whole team its shards. Not built. |
| The log sends its entries again by way of the third voter | Not every command may be applied twice. Not built. |
| **The owners send their alerts again, to the voters that still commit** (`AlertDetour`) | Chosen. The log refuses an alert that it has. |

That begins when their own voter has not heard the leader for 750 ms. It needs feature level 13, and can send the alerts that are in flight at an election twice.
`BrokenLinkTest.norIsOneThatWasAboutToBeCommitted` was expected to fail, and now passes, with seven more cases.

## What is left
A needless try shortly before delays a site leader's handover by 400 ms (40052000113).
