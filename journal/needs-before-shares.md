# Needs before shares

## The problem

Four times the harmless calls cost 3.1 times the bytes, where the aim is 1.4. Ordinary traffic cost 36 record bytes per 1,000 events on its worst seed, where the aim is 25.
We feared a regression, since 0.1.0 had shown 31. It was another seed: on the same trace, 0.1.0 costs 41.9.

A log of every statement, sorted by key, showed one cause for both. Of 3,043 pushes in a run with four times the calls, two phones had 3,004.
Each was a commuter whose harmless calls weigh about half a hit. Its claims at four sites added up to 1, so a coordinator dealt each site an equal share of 0.088.
The busy site then pushed its lightest calls to stay under that, for two windows, while the three others used 0.002 each.

To push a light event gains almost nothing. Once known, it still counts for four fifths of its weight. So far from a hit, a claim is as good as a push.

## Options

Commits a91aa0d7 and 055b8c5f have the variants behind system properties. We ran them at 60 sites with a beat of 4 s, on one seed, and on traces cut down to the phones that matter:
`busy` has some forty busy commuters and travellers at four times the calls, `mixed` the 600 phones of a storm, and `crumbs` the 100 of [another](../benchmarks/storms).
The figures are kB of records in the last two thirds, and in brackets the pulls for a level. All variants gave the same alerts.

| variant | `busy` | `mixed` | `crumbs` |
| --- | --- | --- | --- |
| before | 503 (301) | 594 (1,965) | 120 (606) |
| a limit lasts a minute, alone | 239 (350) | 568 (2,042) | |
| **the sites are first asked what they need,** alone | 62 (389) | 589 (2,067) | |
| **earlier ends get a level of their own,** alone | | 544 (1,970) | |
| **of like events the newest is pushed,** alone | | | 99 (588) |
| all three, and a site with few events keeps to its equal share | 20 (487) | 534 (2,229) | 93 (706) |
| all three, but needs are asked only beside a claim over 1/4 | 24 (476) | | 84 (1,732) |
| all three, and **a site with few events keeps to its need** | | 536 (2,314) | 54 (1,271) |
| the same, **only while the known events weigh under 3/4,** which we keep | 20 (487) | 539 (2,017) | 55 (1,248) |

The last four rows also have the two small changes below. Sites this small can give up filtering, which we switched off for `crumbs` and from the fourth row on. It made five sixths of the pushes in the 62.

**Needs first.** The request existed already, for counts. Each site pushes its heavy events and cuts its claim to what the rest needs. Only if the needs don't fit is a level dealt, and then without the cap of 0.088.
So dealing stays: it is what holds a storm's phones. An alert can now take three rounds, but only if its known events weighed under 3/4, and neither the heavy events of the first answers nor the level decide it.

Without any limit, `crumbs` had 2,451 pulls, since each site's growth had all of them asked again. So a site whose need comes from a few events binds itself to it.
That still doubles the pulls of `crumbs`, for a third of its pushes.

**Pulls that walked backward.** A pulled event counts beside the old ceiling of the windows before. Those were then taken for a second round, and pulled whole, which did the same to the windows before them.
One phone had 4,000 events of a whole hour pulled in a second, for no alert. With a level for the earlier ends, the worst minute of `mixed` fell to a quarter.
The short limit's gain in `mixed` was luck: that walk just did not start. Beside the mend it gained 0.5%.

A walk in small steps is still possible, if the slack is thin in every earlier window. To rule it out, sites would have to push each late event near a pulled one, and the proof would change.

**The newest of like events.** A site pushed the heaviest event of a window that overflowed, even one that was about to leave it. It now weighs that by the time it has left.
Our first version did so in answers too. There it pushed every event from the pull's start on, and a new test showed a walk of 26 rounds. Answers therefore push the heaviest, as before.

**A key with over 1,024 events** was read again only after a sixteenth more had come, and at its limit it pushed those meanwhile. With a 256th, the worst ordinary seed fell from 26.6 to 22.8 at a beat of 4 s.
We first tried to make room by pushing a few weighty events early (727fac20). That cost 28.9.

**Small changes,** measured only together with needs first, on the phones of ordinary traffic that move: 34.4 kB fell to 30.3.

- A claim that was cut grows back to the standard one, if nothing was pushed for a window. It used to stay cut for ever, and each doubtful call was pushed: 43 such pushes fell to 5.
- Only a first claim has a crowd asked to shrink: 2,459 shrinks fell to 2,263.

**What gained too little.**

| variant | outcome |
| --- | --- |
| shrink from 0.8 on, and not 0.7 | the same bytes, and 60% more pulls |
| wide claims of up to 0.35 or 0.45 (fb449a02) | 1% and 4% in the last two of six ordinary hours, for 13% and 30% more pulls. The pattern pushes the same long calls anyway. |
| a site declines a level that takes a sixth of its events, and not half | 0 to 2% in storms, and more pulls for all events |
| tighten only to a quarter of the limit | 2,554 pulls in `mixed`, and no fewer bytes |

## The floors

These are record bytes per 1,000 events at 6145a59b, at 400 sites on seed 5101. [Costs](../docs/costs.md) has the other seeds.

A storm's own calls must all move, since their mean alone is over a hit. So must every call of an alerted window, since one harmless call moves a probability by far more than 1e-9.
Each crosses three links: to its owner, and in the log to two more locations. The floor takes those events at the run's mean price, and adds its alerts, claims and shrinks. It holds for this codec and these three copies.

| storm | own calls | other calls of alerts | pushed | bytes | floor | aim |
| --- | --- | --- | --- | --- | --- | --- |
| `mixed` | 7,781 | 2,572 | 12,572 | 238 | 180 | 150 |
| `wide` | 7,902 | 2,292 | 12,466 | 254 | 190 | 300 |
| `churn` | 8,473 | 4,008 | 17,052 | 348 | 230 | 300 |
| `razor` | 7,902 | 11,069 | 26,065 | 428 | 295 | 300 |

So no filter brings `mixed` to 150. Without the log's copies it would cost 92. Nor did these changes gain anything on a storm in which no pull walks backward:
seed 9103 cost 304 and now costs 306, with a median delay of 501 ms and now 513. Four fifths of its pushes are at the floor, and one busy phone that is alerted in each window has 5,000 to 6,000.

`crumbs` fell from 392 to 301 at this size, and its pushes from 21,680 to 16,125, but its pulls rose from 929 to 3,945. That is a far poorer trade than on the small trace, and we have not measured it with headers.
Its four alerts took 711 ms in the median, and 957 at most, against 651 and 777.

**Sparse traffic** costs 177, which none of this touches. About 97 are 16,854 claims, at 2.6 bytes for a key of 20 bits and one for the message. About 63 are sixteen pulls of all sites, for twelve alerts.
Allowances that left no room at all would hold 6 expected seconds each, and still need 9,588 claims. With one pull for each alert that is 120, but then each of 214 pushed calls would have all sites asked.
Allowances of 0.55 in all, and not 0.4, would save about 10 on paper. But older coordinators rely on the 0.4, and every commuter would become a key that rescans must visit. Not built.

**Ordinary traffic** is now mostly travellers: each move costs a claim, a shrink and a release. A site could release a visitor unasked, which would save about 2 on paper, for a timer on every first claim. Not built.
