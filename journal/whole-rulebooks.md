# Bytes for whole rulebooks

## The problem

One rule cost a fortieth of centralizing, but twelve rules of a fraud desk cost 6,262 bytes per 1,000
events for 18 alerts, and two of them cost 916 and 1,533 alone with no alert at all. Reading the code
showed three causes:

- Each event had a weight, so a thousand calls at one site counted as a thousand sites.
- A lane weighed an event by its heaviest rule, so one greedy rule made a key heavy for all.
- A new rule got a lane of its own, with its own index and a fresh claim on every key.

All figures are simulated record bytes per 1,000 events at 400 sites, in the last third of 90 minutes,
with 8,000 phones (1,000,000 for sparse keys). The standby's directory is included. Unless said otherwise the
alerts equalled the reference's, and none took over a second. Part of each gain is not this design's: the
standby's copy of all reports, 45% of the old figures, went at the same time.

| traffic | rules | before | three seeds | aim |
| --- | --- | --- | --- | --- |
| ordinary | twelve | 6,262 | 86, 89, 103 | 400 |
| ordinary | each of them alone | up to 1,533 | up to 32 (one seed) | 150 |
| ordinary | the three examples | 40 | 23.3, 25.2, 25.5 | 25: missed |
| a mixed storm | the main rule | 220 | 94, 98, 102 | 110 |
| sparse keys | the main rule | 424 to 1,215 | 256, 274, 296 | 200: missed |

Five or six further seeds, which guided nothing, gave 86 to 171 for the twelve rules, 22 to 30 for the three, 95 to 114 for the storm, and 262 to 292 for sparse keys once
the bug below was mended. So the storm's aim was missed on one seed of five.

The first three seeds guided the tuning, and the runs come from the last few commits rather than from one. On
our own generator, one seed each, storms that rise and fall cost 92 and sparse keys 362. Over three hours
with 20,000 phones, four times the harmless calls raised the last hour's bytes 1.38 times and its records
1.41 times; those two runs gave 67 alerts each, which were not compared with the reference.

## The design

**Each rule has its own ceilings, and the first claim is shared.** Nearly all statements on an ordinary
day say only that a key has come to a site. That is now one record for all rules, including those that
join later. A rule that needs more, or is asked to take less, gets terms of its own on that key.

| option | why not |
| --- | --- |
| a lane for each rule | Rules then cost exactly the sum of their costs alone. But each claims every key again, and 200 rules need 200 indexes. |
| a few profiles, each a level for every measure | Someone must choose them, and all sites must agree. A new rule changes every profile. |
| a claim that lists a level for every rule | It grows with the rulebook, though most levels are the same. |

These three were reasoned and not built.

**A site bounds its own value of a total.** Distinct values count once, and presence at a site fits the
standard claim exactly. Under a certain rule, room for less than one event is room for none.

**Where a push tells no more than a claim, sites are asked what they need.** Dealing equal shares to a
busy commuter's sites made the current one push most of its calls. For certain rules and counts of many,
the first round now only cuts each claim to its need, and ends those of sites that the key has left.

**An event carries only the columns of the rule in doubt,** and is sent again if another needs more.
Its number and its other columns, which only people read, are sent when an alert is near. With the next
change, this took the mixed storm from 123 to 97.

**A key near a hit hides no heavy event.** One that turned up in the answer to a pull used to force a
second round, which fetched every harmless call of the window.

**An answer names its request.** Both directions of a link keep the same list of open requests, so
"done, as asked" takes a bit or two. A site with nothing also promises nothing for the whole span, so a
fraud among sparse keys costs one broadcast and not three.

## 200 rules at one site

These figures are of an earlier build. [Later ones](many-rules.md) are from real processes.

A site keeps no weights for each event any more. For each busy key it keeps one bound for each filter,
adds new events to it, and reads the key's events again when a bound passes its ceiling.

Equal conditions and totals are worked out once for all rules, values that recur are remembered, and a
key that is read too often is claimed early. One leader's core alone, without replication or HTTP, took
5,000 events a second under 200 random rules on a busy machine:

| minute | heap | time for an event in the last ten minutes | longest task so far |
| --- | --- | --- | --- |
| 10 | 439 MB | 61 µs | 0.6 s |
| 30 | 979 MB | 126 µs | 1.9 s |
| 50 | 1,263 MB | 136 µs | 1.9 s |

One core is 200 µs an event. The heap was still growing, as the longest windows are an hour; we guess
that it levels off near 1.6 GB. We did not find out whether the longest task was ours or the machine's,
so alerts may be late at this size.

Most of what is left is reading: about 25 stored events for each new one, since with so many thresholds
nearly every key is just under one of them. The three example rules take 3 µs, about as before.

## What failed

- **Sites that could not agree on the allowance.** With several rules on the number dialled, a few
  sites stayed claiming. Their claims crowded popular numbers, the pulls that followed counted as
  reasons not to take the allowance, and more sites gave it up. The three rules on that key cost about
  190. Now only pulls that pushed events called for are counted, and a young lane whose keys seldom
  recur takes the allowance at once. They cost 36.
- **Claiming a resident's first heavy event instead of pushing it** (9909b05). It took ordinary traffic
  from 25.2 to 23.7, but raised a whole run with a storm from 122 to 153: each storm phone began with a
  hidden heavy call. Storms are when the links matter, so it went.
- **Two more tries at the last half byte** of the three examples gained nothing: claiming a pattern's
  unlikely steps, and asking one claimant fewer to release. Travellers are over half of that figure.
- **We guessed that evicting pushed events after two windows was safe.** The answer to a pull can hold
  events of the window before, which were then fetched again: 11 bytes in a storm. It is three now.
- **A new seed cost 1,702 on sparse keys,** where the three that we had tuned on cost under 300. Two early broadcasts made a quarter of the sites give up
  the allowance, claiming overspent, and they pushed everything for the rest of the run. Each time that they tried again, their own pushes hid that light claims
  were the cost. They now forget those, and return at once to an allowance that had been paying. That seed now costs 262 in its last third, but still about 700 in its first half hour.

## What is still missed: sparse keys

With keys that seldom recur, each event over the allowance costs a claim and a directory entry, about
7.7 bytes. No equal share can be much larger than it is: 400 doubtful calls of 6 expected seconds each,
one at each site, really are a hit. So at least 1.7% of events must be spoken of, and we speak of 2.7%,
with allowances that add up to 0.4 of a hit. Larger ones turn single calls into broadcasts, and by our
estimate lose as much as they gain. A broadcast costs about 6 bytes for each site, most of it the key.

What would go further is to claim for a bucket of keys, by a short hash. Such a claim would be about a
third shorter, and few enough to restate at a takeover, so it would need no directory. It is not built.
