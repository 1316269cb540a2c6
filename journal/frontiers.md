# Frontiers, and sites that are slow

## The problem
At the full size, sites that were short of processor time [made all alerts take 4 to 6 s](full-size-on-limited-lines.md#what-broke-instead). They answered probes, so each was waited for until it had stalled for 5 s.
Three classes judged such sites, each with its own clock and its own idea of when the coordinator is to blame.

## One judge
`Frontiers` replaces `StalledSites`, `StalledRules` and `UnansweringSites`. It has one patience of 5 s, which is doubled for what a site must first be asked, and is four times as long on a full line.
A rule's backlog no longer ages while the coordinator is behind. A busy site that gives no answer gets 40 s in place of 120.

We had expected the code to shrink, and it hardly did. The three were small, and each of their conditions has a test of its own.
The gateway's ways to give a site up remain, since only a gateway sees paths and probes.

## Taken back: a hit does not wait for a late site
An alert has one `as_of`, so it needs every site that it does not name. After 1.2 s there is no time left to commit it.

| option | why not, or why |
| --- | --- |
| Leave out any site that is 1.2 s late | A calm cluster would name sites for no alert's sake, and each change makes work. Not built. |
| The same, if the owner has a hit that waits | An owner can't see a large message that is still on the line, or that its gateway has yet to read. Not built. |
| **The owner tells the gateway of the hit, and the gateway judges** | It gives the site up only if it can reach it, its line is idle, and at least half of its sites are on time. |

The owner says so with a `Probe`, which an older gateway just passes on. A hit in which the site has a part does not count, since it would become pending.

`SlowSiteTest` delays one site's reports, and times 40 matches at the others:

| the site is late by | slowest alert without it | with it |
| --- | --- | --- |
| 1.4 s | 2,128 ms | within 2 s |
| 2.5 s | 3,228 ms | within 2 s |
| 4.5 s | 5,228 ms | within 2 s |

We built this in bf6b2e83, and removed it. It passed the rig, but at the full size the storm's peak collapsed: a coordinator had lost 40% of its processor time, and 6 to 22 healthy sites were named and heard in turns.
Each change made the shards' work dearer, so that never ended. We had assumed that a gateway whose other sites are on time is not to blame, but it can read its busy sites later than its quiet ones.
An ordeal with tiny limits also named a site that had no fault. Any such rule needs the site's own word that it is late.

Nor can an alert go out without naming that site. Its late report may hold an event of any key, which would change the probability as of any time that includes the match. So `SlowSiteTest`, whose site says that it works, can pass only with such a rule.

## Being late made work dearer
In one run of the rig, the sites' threads lagged by half a second. The bytes then rose twelvefold, each push was sent up to three times, and 163 sites were named. That lasted for half a minute, and came again.
An overdue site got nine subscriptions every 200 to 400 ms. Each path then carried its reports anew, and each greeting had all requests repeated.

A try that the same leader answers was needless. It now doubles the wait for the next, from 200 ms up to 2 s, and 32 s of calm wear the longest wait off. Probes are not delayed, and one that only other locations get an answer to ends the wait.
A site that is 1.5 s late for 30 s got 99 subscriptions in `SlowSiteTest`, and then 56.
The full wait could itself have delayed a needed detour in the collapse above. So it now holds only while the site's messages keep coming, and is else 200 ms.

In the next run of the rig, three such lags each cost one row of two to four times the bytes, and no site was named. That build also gathered requests and sent less upkeep, so we can't say how much of the gain is this change's.

## A late site still sent everything nine times
A rig whose sites are short of cores collapses in its cold start, with far more claims on the lines than there are keys. We ran `rig --cores 1 --sites 250 --history 0 --storm ordinary --seconds 50 --lose 2=s7` on three cores, once for each row. Each row adds to the one before.

| | claims sent for each key that arrived | events that the sites took | their worst lag |
| --- | --- | --- | --- |
| before | 8.8 | 1.7 million | 18 s |
| A feed that has sent much repeats only one report, and the rest if the gateway's answer shows a loss. | 7.4 | 2.2 million | 15 s |
| No new detour is opened while the tries show progress. | 5.8 | 2.6 million | 13 s |
| **Such a greeting is empty, and so is a detour's from the second try on.** | 2.8 | 3.0 million | 9 s |

Other programs took 0.4 and 0.2 of those cores in the first two runs, and none in the others, so the last two columns overstate the gain.
We had guessed that the backlog behind the greetings was the waste. Counting showed that 96% of it was the greetings themselves, as one report can have a thousand statements.

**All four runs collapsed,** and named nearly all sites, whose process used both of its cores throughout. What is still sent twice follows a change of the path. Up to three quarters of the bytes were of no message, which we [explained later](starved-sites.md).
The price is one more round trip after a loss of over 128 statements.

## A deaf coordinator kept its shards for 2.5 s
Ordeal seeds 40470000107 and 40470000128 had alerts of 2.5 and 3.2 s from a single fault. The active coordinator heard nothing, but its heartbeats still went out. Standbys speak only once a second, so it needed 2.5 s to miss them.
They speak ten times a second once it says that it can't commit. It now goes by that pace, and gives way after a second. Both seeds are on time, and `BrokenLinkTest` has the case.
