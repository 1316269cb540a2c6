# Keys that are seldom seen

## The problem
[A carrier's traffic](a-carriers-traffic.md) cost 489 record bytes per 1,000 events in its first hour, and 318 in the second half of that. We wanted half.
On 58 machines with 1,000 sites, its first minutes took 0.6 claims an event, which were 80% of all bytes and overloaded the gateways.

A log of all statements showed four parts.

| part | of the 489 | cause |
| --- | --- | --- |
| the first two minutes | 180 | Sites claimed every key, until they were sure that keys seldom recur. |
| later claims, on the line and again in the standby's feed | 260 with their messages' counts and rounding | 3% of the calls are doubtful, and outweigh an allowance of 1.9 expected seconds. |
| pushes and their copies | 38 | Beside an allowance, a long doubtful call was always pushed. |
| pulls | 10 | An exact alert must ask every site that has an allowance. |

## The floor
These are counted from the trace itself (200,000 phones, 400 sites, seed 811), without the product.

| allowance of a site | all 400 together | first claims per 1,000 events |
| --- | --- | --- |
| none | 0 | 433 |
| 1/2,896, as at 1,000 sites | 0.14 | 64 |
| **1/1,024** | 0.39 | 28.6 |
| 1/724 | 0.55 | 24.3 |
| 1/400 | 1 | 19.1 |

No allowance can be higher than the last: 400 calls of 6 s, one at each site, are a hit. And the more the allowances take, the lighter the call that has all 400 sites asked, for about 2,800 bytes.

A claim must tell its key: 17.6 bits at home and 35 from abroad, or 21.8 with the choice between them. It must also tell which beat it came in, which takes 8 bits at this size, and a message ends on a whole byte.
**That is 121 bytes per 1,000 events on the lines,** and about as much again for the standby. So the second half hour can't be halved while keys are named. The first hour nearly can.

## What each change gains

**Sites judge their keys at once** (`Recurrence`). A site samples its latest events, and counts how many are not their key's first. By our reckoning the brief's phones give 15% after 2 s and 89% after two minutes, and a carrier's 6% and 50%.
A curve between those parts them. Below it the site takes the allowance, and looks again whenever the span has grown by half, for two minutes. A busy site waits 3 s first, so that at the full size it never takes one that it must give back.
A rule that is added later is judged by the events that the site has, so it no longer claims every key of its first window.

The allowance now also reaches a minute back. Records that are 5 to 20 s late had gone on being claimed after it was taken.

**Numbers from abroad** (`NumeralModel`). Each of them began a block of its own, was sent in full, and pushed the oldest block out, which every 31st time was the home range.
They are now coded by their length and leading bits, and a block that is used again stays. These are bits for a claim, when a fifth of the keys are from 13 other countries:

| phones | claims in a message | claims on the link | before | now |
| --- | --- | --- | --- | --- |
| 200,000 | 1 | 100 | 26.4 | 25.1 |
| 200,000 | 1 | 2,000 | 26.3 | 22.7 |
| 30 million | 1 | 4,000 | 32.3 | 28.3 |
| 400 million | 16 | 20,000 | 33.5 | 29.4 |
| a billion | 75 | 30,000 | 33.2 | 28.2 |

**Claims beside a small allowance.** A first claim is 1/32 and not 1/8, since a phone leaves them at a dozen sites within days. A heavier call raises it, up to 1/4, and is not pushed.

These are four days of 1,000 phones at 16 sites with the allowances of 400, at a beat of 30 s, with the last two changes together. Both runs gave the same two alerts.

| record bytes per 1,000 events | day 1 | day 2 | day 3 | day 4 | pushes on day 4 | shrinks on day 4 |
| --- | --- | --- | --- | --- | --- | --- |
| before: all, and on the lines | 205, 96 | 187, 86 | 141, 66 | 176, 71 | 0.30 | 0.28 |
| now | 179, 89 | 191, 91 | 112, 55 | 141, 61 | 0.06 | none |

Each day is the mean of its two halves. On the second day an alert's pulls made some of these tiny sites give the allowance up for a while, more of them in the new run.
On the fourth day 9 claims are left, mostly of strangers, and 5 claims that have been idle for three days are given up.

**A sweeping storm ends the allowance.** If a twentieth of a site's events are their keys' first heavy ones, pulls will follow within minutes, each to every site. The site used to wait until 18,000 of those had cost what claiming its keys would.
That figure is reckoned for 30 million phones, and the change is tested only in `SeldomSeenKeysTest`.

## The result
These are record bytes per 1,000 events, with the standby, in single runs from a cold start (seed 811). The larger runs gave five alerts each, the slowest in 529 ms; they were not held against the reference.

| | the first hour, before and now | its second half |
| --- | --- | --- |
| 200,000 phones at 400 sites: all | 489, 302 | 318, 270 |
| 20,000 at 40 sites with the allowances of 400, and no alert: all | 403, 251 | 268, 235 |
| of those, on the lines | 197, 130 | 120, 118 |

**That is a third less and not half.** The lines are at the floor for named keys. Other work on the log's copies landed between the runs; those copies were 19 of the 489, and are 5 now.

On 58 machines with 1,000 sites and 350,000 events a second, [claims on the lines](a-large-carrier.md) fell from 2,320 wire bytes per 1,000 events to 300, in seconds 30 to 60. Headers rose from 630 to 930, since every pull now goes to all sites.

Sparse calls of a million phones cost 278 with the standby, where we aimed at 170. Their 27 claims per 1,000 events take 28 bits each on two links, which alone is 189.

## What failed, and what we did not build

| option | outcome |
| --- | --- |
| Begin with the allowance, and give it up if keys recur. | Our first version. A site with no events kept it and was asked about every key, and a busy one had to go through its keys again. |
| A curve that reached half its height at 10 s, and a look each time the span had doubled | It lay too near the brief's phones. In a model of 40 sites with 50 events a second, only 17 had found them out within 15 s, and on the rig many took the allowance. With 12.5 s, all 40 had, and none of 120 sites of a carrier was misjudged. |
| Judge by the time that has passed. | Senders that were held up made keys look rare. It now goes by the events' own times too. |
| The rig's history, which kept one harmless call in eight | It looks just like a carrier's. Its sites took the allowance, and withdrawing it at 400 sites on four cores made them 4 s late. The history's first 30 s now keep one phone in eight. |
| Claim a bucket of hashes, and name keys only when a bucket nears a hit. | Counted on the trace. With 512 buckets, 4% of the claims overflow theirs, and each calls for a pull. With 1,024 it is 0.2%, and a bucket with its level takes 12.6 bits. But such claims must end, so there are 31.6 of them on every day. That is 97 bytes against 121 in the first hour, and more than named claims from the second day on. Recovery, the standby and the proof would all need buckets. |
| A site that has nothing lets its answer ride on the next beat. | It would save 44 of a broadcast's 95 wire bytes a site. But it adds up to 500 ms, and with one fault [the sum](../docs/timing.md#the-sum) has 200 to spare. |
| Ask only as many sites as it takes to rule a hit out. | A fraud must reach all in the end, so it helps only the near misses, which are a quarter of the broadcasts. |
| Claims that end by themselves | They would spare the 5 releases, and have a phone's usual sites claim it anew about as often. |

## What stands in the way
- **A doubtful call must be named, twice.** The standby needs every claim.
- **Each alert asks every site,** at 88 bytes of headers each. At 1,000 sites and two frauds a second, that is about 600 wire bytes per 1,000 events, and twice the claims.
- **A quiet link learns slowly.** Its first hundred claims take 25 bits each and later ones 23, and at 200,000 phones a link has 70 in an hour.
