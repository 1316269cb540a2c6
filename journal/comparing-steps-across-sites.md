# Comparing steps across sites

## The problem

A pattern with `b.site <> a.site` had the filter "two distinct sites". So any key with claims at two sites was pulled, a window back and a window ahead.
One call in a hundred or two goes to the next site, and that was enough to move a fifth of all events.

Figures are record bytes or pushes per 1,000 events, in the last third of one simulated seed. The sites had the allowances of 400, but there were 20 or 40 of them, with as many
keys each. For the four dear rules that gave 2,668, where 400 sites gave 2,545. A rule's own bytes leave out the alert log's copies, which were then twice as much again.

## What was built

| step | rule | before | after |
| --- | --- | --- | --- |
| A site counts for at most one step of each pair (`SpreadFilter`). | four calls back and forth in 20 s | 532 B | 97 B |
| The same for impossible travel, which has one pair. | `too_fast` | 2,149 B | 2,116 B |
| A move pulls only the sites that the key has left (`MovePlanner`). | | 182 pushes | 180 |
| Each site has ranges for the compared numbers (`StepComparison`). | | 180 pushes, 2,034 B | 66, 727 B |
| The second round is as narrow as the first. | | 66 pushes, 727 B | 14, 271 B |
| A pattern is ruled out by its known matches and the chance of any unseen step. | `two_at_once` | 11.5 pushes | 6.2 |

Neighbouring sites of that traffic are at most 58 km apart, and the rule wants 50 km and a further one for every 4 s. So the ranges alone do not rule neighbours out.
They shorten the window that matters from 20 minutes to one.

## Where the ranges live

| option | why or why not |
| --- | --- |
| Send the stray event to the other sites, which promise that nothing matches it. | It serves any comparison. But the promise is a new kind of term, to be logged, restated and held against late events. Not built. |
| A range in each claim. | It is the tightest, and doubles the size of a claim. Not built. |
| A range in each site's allowance. | A stray coordinate, which is just what a fraud has, would widen it and start a rescan of millions of keys. Not built. |
| **Ranges in the lane's member, and a weight for events outside them.** | Sites need no new code, an unheard site's ranges are known, and new ranges come as any new filter does. |

The price is a few kilobytes of catalog for each site, once. A site whose cells change pays with claims until the next change of ranges, which is at least half an hour after the last.

## Wrong guesses

- We gave ranges only to the columns that differ by site. Twenty sites in one row then had none for `north_km`, and nothing was ruled out. Now all compared columns get them once one differs.
- We expected the 96% of pushes on sparse traffic to be the filter's fault. [They were the strategy's](rules-that-nobody-tuned-for.md).

## What is left

- Ranges serve only certain patterns of two steps. Two overlapping uncertain calls are still pulled for the whole window.
- Events that are pulled for a pattern go with all their columns, as they may become evidence. That is 13 bytes instead of 5.
- A comparison between two common steps that may be at one site, such as `b.callee = a.callee` alone, has no filter. Only a site that evaluates windows could rule it out.
