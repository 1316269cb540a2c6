# A storm under several rules

## The problem
[Tightening unasked](tightening-unasked.md) was tuned on the main rule alone. At the full size, with all three example rules, a steady storm still took 79 bytes of pushes per 1,000 events, where the storm's own calls explain 55.
So we simulated the main rule together with the pattern, and logged every statement. At the peak there were nine times as many requests as with the main rule alone.

## Causes

1. **The pattern changed its filter.** A storm's long calls weigh much as its `pump`, so after a minute the lead chose `probe`. But the main rule pushes those calls anyway. The change only had doubtful short calls of innocent phones pushed instead, 1.0 in 1,000 events, with 0.9 limits and 0.3 claims.
2. **A pushed call was claimed for another rule.** It lacked a column that the pattern reads. So the site made its standard claim, which all rules share. That came after the main rule's turn to tighten, and so stood at each of the phone's sites until they added up to a pull. Any second rule that reads the same calls does this.
3. **Calls went as exhibits in advance.** A key's first event at a site goes with all its columns if it is a third of a hit, as a fraud's is. In a storm, that is most of the calls that are over 600 s long.

## Changes

1. A site's survey leaves out the heavy events that another rule pushes under any of its filters.
2. An event that goes anyway takes up to two more numbers along, if that spares a first claim. And all rules tighten after all have claimed.
3. No exhibit goes in advance while the site sees a storm (3244cf682). **We took this back.** At the full size it saved 5 bytes of pushes, and the headers rose by as many. And some alerts needed a further round for their evidence, which after an outage of all coordinators made them up to 54 ms late (`LateAlertsTest`).

## Figures
The simulator played the 2,000 storm phones of a `mixed` storm of 40,000, at 16 sites with the allowances of 400, for 16 minutes. The figures are per 1,000 events of all phones, so they lack what innocent phones cost.
All runs gave the same 50 alerts, the slowest in 879 ms. A message costs 44 bytes of headers.

| | minutes 0 to 4: records on the lines, and messages | 4 to 8 | 8 to 12, the peak | 12 to 16 |
| --- | --- | --- | --- | --- |
| before | 66, 0.12 | 61, 1.86 | 103, 5.62 | 68, 1.80 |
| the filter is never changed, alone, which is about what we keep | 67, 0.18 | 59, 0.35 | 83, 0.65 | 64, 0.67 |
| all three changes | 63, 0.20 | 56, 0.38 | 83, 0.75 | 63, 0.71 |

With headers the peak fell from 351 to 116. The second change is idle here once the first is made, and `ClaimSizesTest` shows it by itself.
The third saves 4 bytes here, and more where a callee takes 29 bits. It costs an alert under one request more.

## At the full size
| wire bytes on the lines per 1,000 events | all | pushes | headers | claims | target |
| --- | --- | --- | --- | --- | --- |
| steady, before and at 812f31e5d | 148, 147 | 79, 74 | 35, 39 | 30, 31 | 120 |
| the peak | 238, 257 | 140, 138 | 67, 87 | 25, 25 | 180 |

These are single runs, with much other work between them. **Both targets are missed, and the gain that we expected did not come.** The pulls' own bytes stayed the same, so it seems that the filter had never changed at that size. Only the exhibits were saved, and they go in advance again.

The headers show that nearly every request had a message to itself. A gateway [gathers its requests](wire-bytes-of-a-storm.md), but not within 2 s of any site's being 700 ms late, and one starved machine kept that true.
Among 1,000 sites with ten slow ones it was always true, and a surge's broadcasts cost 760 bytes of headers. A gateway with a steady crowd of requests now gathers them whichever site is late.
We reckon that at a fifth of the peak's headers and half of the surge's. It is not measured.

## What a storm's push must carry
| field | bits at the full size | could it be left for the alerts? |
| --- | --- | --- |
| key | 21, or 11 once the site has pushed it | No. |
| time within the beat, and the event's number | 14 | Only if an event could be known roughly, and made exact later. |
| duration and chance | 20, or 15 | Rounded up, they would take about 11. |

So a rough push would save about 20 of 55 bits. But the number is what makes an event count once, in the owner, the log's blocks and the standby. And a phone that hovers within 0.02 of the threshold would need its exact values in a further round. We did not build it.

At the peak, a third of the pushes' bytes are the harmless calls of alerted windows, 100 to 180 for each alert. They take 31 bits each, and their times, numbers, durations and chances hold about 29.

## Late events
Claims for events that were 5 to 20 s late each reached back by their own lateness, which took 3 bits to tell. They now reach back in steps of 41 s.
In 20 minutes of a `mixed` storm at 60 sites with 2,000 phones, such lateness added 10.9% to the records, and 25% to the claims. It now adds 7.0%, and 3%.
A late push still takes about 5 bits more for its time, and that is its entropy.

## Rules that are dear
No rule should cost a line over 1.1 times what sending its events does. These are record bytes on the lines over those of `central`, with the allowances of 400 sites and a beat of 2 s, on one seed.
The first four rules are those that were once dear: pairs of numbers as keys, and steps that are compared. They ran for 15 minutes of a carrier's traffic at 16 sites. The others are made to keep most keys near a hit, and ran for 30 minutes at 8 sites.

| rule | traffic | whole run | last third |
| --- | --- | --- | --- |
| the four | carrier | 0.02 to 0.44 | 0.02 to 0.43 |
| 4 calls in ten minutes; 8 calls | carrier | 0.81; 0.46 | 1.02; 0.50 |
| 2 sites in ten minutes | carrier | 1.01, and now 1.02 | 1.11, and now 1.02 |
| 40 calls in ten minutes; 3,000 s | ordinary | 1.01; 1.00 | 1.02; 0.99 |
| **12 calls in two minutes** | ordinary | 1.19, and now **1.18** | 1.16, and now **1.11** |

A site went on filtering as long as that paid together with the log's copies, at its line's cost. It now also gives up when the line alone loses a tenth. Only the rows with two figures, and that of 8 calls, were run again.

The last row still misses. The site reckons a push at 7 bytes, and there it takes 4. Reckoning by the rule's columns (f194bdab1) gave 1.12 and 1.07, but doubled the cost of 8 calls on the carrier's traffic, whose exhibits take 20 bytes.
A site would have to learn what its pushes take from its link.
