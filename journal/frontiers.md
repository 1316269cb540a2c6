# Frontiers, and sites that are slow

## The problem
At the full size, sites that were short of processor time [made all alerts take 4 to 6 s](full-size-on-limited-lines.md#what-broke-instead). They answered probes, so each was waited for until it had stalled for 5 s.
Three classes judged such sites, each with its own clock and its own idea of when the coordinator is to blame.

## One judge
`Frontiers` replaces `StalledSites`, `StalledRules` and `UnansweringSites`. It has one patience of 5 s, which is doubled for what a site must first be asked, and is four times as long on a full line.
A rule's backlog no longer ages while the coordinator is behind. A busy site that gives no answer gets 40 s in place of 120.

We had expected the code to shrink, and it did not. The three were small, each of their conditions has a test of its own, and the next section added about as much as was saved.
The gateway's ways to give a site up remain, since only a gateway sees paths and probes.

## A hit does not wait for a late site
An alert has one `as_of`, so it needs every site that it does not name. After 1.2 s there is no time left to commit it.

| option | why not, or why |
| --- | --- |
| Leave out any site that is 1.2 s late | A calm cluster would name sites for no alert's sake, and each change makes work. Not built. |
| The same, if the owner has a hit that waits | An owner can't see a large message that is still on the line, or that its gateway has yet to read. Not built. |
| **The owner tells the gateway of the hit, and the gateway judges** | It gives the site up only if it can reach it, its line is idle, and at least half of its sites are on time. |

The owner says so with a `Probe`, which an older gateway just passes on. A hit in which the site has a part does not count, since it would become pending.

`SlowSiteTest` delays one site's reports, and times 40 matches at the others:

| the site is late by | slowest alert before | now |
| --- | --- | --- |
| 1.4 s | 2,128 ms | within 2 s |
| 2.5 s | 3,228 ms | within 2 s |
| 4.5 s | 5,228 ms | within 2 s |

The price is that such a site is named in those alerts, and that its own matches wait until it has caught up.

## Being late made work dearer
In one run of the rig, the sites' threads lagged by half a second. The bytes then rose twelvefold, each push was sent up to three times, and 163 sites were named. That lasted for half a minute, and came again.
An overdue site got nine subscriptions every 200 to 400 ms. Each path then carried its reports anew, and each greeting had all requests repeated.

A try that the same leader answers was needless. It now doubles the wait for the next, from 200 ms up to 2 s, and 32 s of calm wear the longest wait off. Probes are not delayed, and one that only other locations get an answer to ends the wait.
A site that is 1.5 s late for 30 s got 99 subscriptions in `SlowSiteTest`, and now gets 56.

In the next run of the rig, three such lags each cost one row of two to four times the bytes, and no site was named. That build also gathered requests and sent less upkeep, so we can't say how much of the gain is this change's.

## A deaf coordinator kept its shards for 2.5 s
Ordeal seeds 40470000107 and 40470000128 had alerts of 2.5 and 3.2 s from a single fault. The active coordinator heard nothing, but its heartbeats still went out. Standbys speak only once a second, so it needed 2.5 s to miss them.
They speak ten times a second once it says that it can't commit. It now goes by that pace, and gives way after a second. Both seeds are on time, and `BrokenLinkTest` has the case.
