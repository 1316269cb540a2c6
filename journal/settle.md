# Rules that a late event can undo

## The problem

Six of the twenty rules in `benchmarks/rules/desk.sql` were refused. They have an upper bound, an average, a ratio, an absence or a strict order.
The engine rests on one fact: more events never lower a probability. Its filters, its search over unions of windows, its early alerts and its revisions all use that.

## What we built

A rule compiles into an *envelope*, for which that fact still holds, and an exact test. All old code sees the envelope. A window that it leaves in doubt is pulled at once,
so its sites push what comes later, and no round trip is left for the moment at which it falls due. Each event already carried the beat in which it was saved.
"Judged once" therefore needs no record of verdicts: any owner comes to the same one at any later time. No stored or sent format changed.

## Where a window waits

A trailing `NOT` can wait for 31 days, and no site says a word when it falls due. We built only the last of these, so the rest is reasoning.

| option | why not |
| --- | --- |
| An open obligation with a new blocker | Open keys count as late, hold up the rule's next version, and hold the checkpoint back. Each would have needed an exception. |
| A timer in the alert log | A commit to three locations for each candidate, and a new format. |
| Shifting the engine's ends by `SETTLE` | Alerts, pending rows and versions all go by the true end. |
| **Close the key, and keep its name in a queue by beat** | Chosen. A checkpoint names those due within a minute, and a new owner rescans for the rest. |

`SETTLE` is at most an hour, which is as late as an event can be. Windows were evaluated for 66 minutes, so after a `SETTLE` of an hour, an outage of six minutes lost one. [That time now counts from when they fall due.](long-settle-and-a-short-cut.md)
The gap records did not know of such losses. We found it by reading, and `InheritedWindows` now owes that gap.

## Exact probabilities

Certain totals slide from window to window. Uncertain ones go through a sparse table, and the reader keeps that small: `AVG(x) < 8` becomes the sign of `SUM(x - 8)`, and an extreme becomes three flags.
Sums that can cancel without limit are the subset sum problem, and are refused. Strictly, so is any uncertain sum, since a column may be negative. Refusing those would refuse the main rule with `SETTLE`,
so they are accepted, and a table that outgrows its room is gone through in parts. That bounds memory and not time.

A pattern carries sets of partial matches. Events outside a match can't undo it, so one scan beyond a window clears the later ones too. The same automaton gave comparisons within a `PERMUTE`.

## What each change gained

These are single runs on three cores of a busy machine, three at a time, with one key that has all events of half an hour.

| change | case | before | after |
| --- | --- | --- | --- |
| a Berry-Esseen bound for one uncertain count | `reference`, `mostly_premium`, 100,000 events | over 25 s | 7.3 s |
| that, counts by halving, and no envelope where all is known | `simulate`, the same rule, 10,000 events | over 60 s | 26 s |
| no envelope where all is known | `simulate`, `sim_box`, 10,000 events | 54 s | 37 s |

The main rule was played through `simulate` before and after the first landing (75fca107 and fcef6038), alternately, three times each: 40 sites and 641,984 events of a `mixed` storm.
Its record bytes (140,206) and its slowest alert (855 ms) were the same. It took 14.6, 15.0 and 14.4 s before, and 14.6, 15.1 and 15.7 s after.

On twelve real processes with 60 ms round trips, the twenty rules got 36,609 events, and the active coordinator was killed twice. All 147 alerts equalled the reference's.
The 53 with `SETTLE` were raised at most 108 ms after their `as_of`.

## A key that is larger than the heap

A count of distinct values, an extreme and the groups of an uncertain count each held a whole window. A paged window now slides only half a heap's worth, and then starts again. So only the values that can enter or leave
are remembered, and `PagedGroups` counts the rest once. Counting each window anew in passes would have been shorter, but costs a pass for each event.

We did not refuse uncertain sums under `SETTLE`, although amounts of both signs can make them exponential. No rule shows the signs of its amounts, so that would refuse every uncertain `AVG`, and rules that clusters already hold.

## Wrong guesses

- **The filter of a rule without bounds said "may hit" even when nothing was unseen.** That was harmless while such a rule always held. With `COUNT(a) * COUNT(b) > 2`, a key waited for ever at its first window,
  and missed its alerts. Ordeal seed 970000000149 found it.
- **An alert went out without its steps** when a site could report but not be asked (seed 970000000275). Such a rule waits for its sites anyway, so it now waits for the steps too.
- **Matching one batch while `reference` reads the next** (5f1a8861) gained nothing clear on three cores: 4.6, 5.0 and 4.8 s, against 5.0, 4.7 and 5.4 s. We took it out, and [later put it back](one-reader-of-files.md#reading-once).
- **Weak bounds are no free filters.** `AVG(duration) < 8` implies one short call. As a filter in reserve, that would make each short call weigh 1/32, where the rule's count gives it 1/100. They are taken only if there is no other.

## Windows that fall due during a load

A checkpoint now also names the keys of the next half hour, in the room that is left, and never holds its beat back for them. In `SettleTest` the alert had come 11.5 s after it fell due, and now comes within 2 s.
Naming alone gained nothing, as the key's lookup queued with the load. Nor did hurrying it once it fell due. So it is looked up at once.

## Totals that outlive a beat

Reading only the newest events would have served the test's `COUNT(*) BETWEEN 10 AND 20`, but no ratio. Keeping a `Judge.Series` would have kept the window in the heap.
`KeptTotals` keeps only the totals, and the number of events in their span, by which it notices a late one. It raises no alert, so alerts still have one path.

## Sums that cancel

A table that outgrows its room now meets in the middle, with four sorted quarters (`WideSum`). That takes 2^(n/2) steps instead of up to 2^n, so 40 amounts fit a second's budget.
Before that, amounts that are rounded to a grid bound the probability, which rules out a window of 200 within the same budget.

The test with 60 amounts of 30 bits still fails, and we know no sound way to pass it. These are estimates:

| option | why not |
| --- | --- |
| Meeting in the middle | 2^31 steps, or minutes. |
| A dense convolution | The sum's density is 2e-10 a unit. For an error of 1e-9 a cell may be a dozen units wide, which leaves billions of cells. |
| Pruning by what the rest can reach | The table did so already. It bites only in the last few amounts. |
| Inverting the characteristic function near 0 | Quick, and right for random amounts. But amounts that are mostly round have peaks further out, and nothing cheap proves that there are none. |

## What is left

- A busy key that meets the envelope and never the rule has all its events pushed.
  We saw no sound way to end that, since a ceiling limits weight and not the number of events.
- An absence is pulled at its end, and from its own site first. If billing happens at another site, each start costs a pull at all sites with an allowance.
