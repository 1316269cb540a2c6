# Tightening, and wide claims

## The problem

The log of sent events takes each push to two more locations. So a push came to cost 20 to 35 bytes, and a claim still 3 or 4, but sites chose between them as before.
These are simulated record bytes per 1,000 events at cbb1e944: 400 sites, the last 30 of 90 minutes, seed 1.

| workload | all | pushes | their copies in the log | claims | pulls and limits | shrinks and releases | alerts | each message's count and rounding |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| ordinary, three rules | 31 | 4.8 | 12.6 | 3.2 | 0.2 | 4.6 | 0.6 | 5 |
| mixed storm, main rule | 312 | 72 | 207 | 3.8 | 3.4 | 3.4 | 5.9 | 17 |
| sparse, main rule | 198 | 5.7 | 9.9 | 70 | 56 | 0 | 3.5 | 53 |

## The floors

They are counts of records, at the prices above.

- **Ordinary:** one claim for each new pair of a phone and a site, and the events of the alerted windows. That is about 9. Ending travellers' claims adds 6.
- **Mixed:** of 15,779 pushes, about 7,600 are the storm's own calls, and at most 5,500 are the harmless calls that the exact probability of an alert needs. Three busy phones had 4,500.
  So no filter can save much over a fifth. For 150 bytes, a push and its two copies would have to cost 10 bytes together, and not 19.
- **Sparse:** an exact alert must ask all 400 sites, which is 53 for 13 alerts. A site must speak of a call of 2 expected seconds, or of 6 if the allowances left no room at all. That is 98, or about 60.

## Options

Commit eac04964 has the first three variants behind system properties, and fb3d133a has all but the last two. The runs are of the main rule at 60 sites and 2,000 phones, in the last 20 of 60 minutes, on one seed.
All gave the same alerts. One busy phone moves a figure by 5%, and a peak, which is the worst minute, by far more. `benchmarks/storms` makes the named storms. We tuned on them too.

| variant, each by itself | mixed (peak) | `razor` | `churn` | `crumbs` |
| --- | --- | --- | --- | --- |
| before: a coordinator deals limits | 222 (762) | 505 | 449 | 402 |
| **in place of limits,** a site pushes what weighs over 1/256, claims twice the rest, and stays so | 240 (810) | 664 | | |
| the same, with the dealt level as a hint | | 634 | | |
| small claims name no violation (the other variants had this too) | 221 (756) | 500 | 446 | |
| deal at most 1/64 | 233 (684) | | 427 | |
| deal at most 1/181 | 247 (610) | | 523 | |
| a second round of limits before all events are pulled | 233 (663) | | 416 | |
| **under the limit,** push what weighs over 1/64 and claim twice the rest | 233 (581) | 502 | 406 | 513 |
| the same for 1/16, which we keep | | | | 398 |

**We expected tightening to replace dealing, and it lost.** A site does not know the slack. It raises its claim past it, is asked, says what it needs, and is then pulled for every event.
`razor` had three times the pulls for all events. A limit tells the site when to push instead. So dealing stays, and sites tighten under it.
That saves few bytes of records, but about 40% of the pulls for a level (738 to 420 in `churn`), each of which also costs headers.
In the first minutes of a storm at 24 sites with allowances, all that we kept took the pulls for all events from 212 to about 60, and the pushes from 3,900 to 3,100.

A second round of limits gained as much, but adds a round trip to the worst alerts. Lowering the claim of the window before the pull gained nothing that we could see.

**A wide claim.** A known phone's long call now raises its claim from 1/8 to 1/4, and is not pushed. With three rules, 60 sites and 6,000 ordinary phones, that alone took 28.1 to 18.6, and the pushes from 416 to 118.
By itself it also took the peak of `mixed` from 762 to 1,947: hidden calls turn up in the first answer, and the second round pulls everything. Three things hold that back:

- Tightening, which brought that peak to 914.
- A coordinator deals less than a first claim, so that one round reaches every claimant. On 4,000 phones that took the onset's twelve minutes from 376 to 328, where they had cost 325 before all changes, with a dearer log. It costs `crumbs` about 7%.
- A site makes no wide claim while over one event in a thousand is too heavy. A real site sees that within a beat. The simulated ones, with a storm phone or two each, take minutes, so we could not measure a gain for `mixed`.
  Their worst minute is still higher than before: 1,128 against 809. `crumbs` fell from 377 to 361.

Beside allowances a wide claim soon calls for a pull of all sites: there were five times as many in a storm's first minutes. So it is made only without them.

**Small changes.**

- A crowd is asked to shrink only after a new claim, where a key that many sites need was asked every 20 s.
- A key rests from 32 events on if its alert stands for over two windows. A count of 300 with `QUIET 1 HOUR` fell from 779 to 557 in its first 20 minutes, and hardly later. The log became a little cheaper between those two builds.
- An idle claim lasts three days, and not six hours. No trace here is long enough to show a gain.

## On new seeds

Seeds 9101 to 9103 at f9de16e6 gave 24.5, 29.4 and 35.8 for ordinary traffic, 251, 252 and 304 for `mixed`, and 163, 154 and 169 for `sparse`. We had aimed at 25, 150 and 150.
The worst ordinary seed cost 46.9 at cbb1e944, with 1,644 pushes where it now has 785, and the same median delay of 428 ms. Part of the gain in bytes is a cheaper log.

## What is left

- **Four times the harmless calls** cost 3.1 times the bytes and 3.9 times the records, at 60 sites on one seed. The pushes rose from 99 to 1,121 with no alert among them. We have not looked into why.
- **Wide claims bring more shrinks,** 1,051 against 841, since five claims and a wide one count as a crowd.
- **The copies in the log** are most of every storm. A run of harmless calls that was pulled for an alert could be logged as one span.
- **`crumbs`.** Its phones' claims would add up to less than a hit if there were levels between 0.125, 0.177 and 0.25. That needs a new format.
- **Pulls that walk backward.** A pulled event counts beside the ceiling of the window before, so each answer can call for an earlier pull. Sites could push late events there instead.
- **Claims that end by themselves** would spare a traveller's shrink and release. But a site can't tell a traveller at its first call, so every other phone would be claimed twice. On paper it gains 2 of 31, and doubles a cold start. Not built.
