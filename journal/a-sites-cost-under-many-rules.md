# A site's cost under many rules

**With a carrier's traffic, a site's core now takes a little over half of what it did under 200 rules, and two thirds to three quarters under 24 or three.
It says what it said before.** That is about 26, 14 and 8 µs an event on a busy machine. The aims were 15 and 6, and were not reached.

## How we knew

In the rig, with 1,000 sites and 200 rules, the sites ran out of cores at 100 µs an event. A profile had the load estimate at 28%, and `KeyFilter.finish` at 31%.
A batch had 35 events, and the one that was sampled was priced and tested under each rule. Nearly every key was new, and so in doubt in both lanes.

`benchmarks/run sites` was written for this. It runs a few real cores of 1,000 sites with 300 million phones, on one thread and a simulated clock.
It has no links and no coordinator, so **it says nothing of pulls**. It prints a digest of all statements.

## Results

Microseconds of the thread's processor time for an event, with `--seconds 240 --running 4`. The builds ran in turn, on traffic seeds 7701, 7702 and 7703.
The rulebooks are those of `insitu rulebooks --print` with seeds 7701 (200 rules) and 7702 (24). Nothing was tuned to any of these.

| build | 200 rules | 24 rules | the 3 examples |
| --- | --- | --- | --- |
| 7cf800cc3 | 52, 41, 37 | | |
| 1. sites share their compiled rules | 46, 51, 56 | 20, 20, 24 | 11.3, 9.8, 11.1 |
| 2. tests and weights once for all rules | 33, 36, 32 | 17, 15, 16 | |
| 3. one loop, and no needless load | 31, 47, 33 | | |
| 4. cache misses overlap | 24, 27, 27 | 12, 14, 17 | 8.3, 6.1, 8.1 |

For each seed and rulebook, all builds printed the same digest. The 32 virtual cores had a load of 30 to 45, and shared one 32 MB cache.
So one build's runs differ by up to a half, **and these times can't show what steps 1 and 3 gain**. Shares of a profile were steadier.
The next table has them, from 20 sites in their first 80 s, under another book of 200 rules. A share is of its own build's total, which shrinks.

| step | change | share before | after |
| --- | --- | --- | --- |
| 1 | `SharedRules`, for the rig and this benchmark only: the load estimate no longer finds each site's own copy of each rule cold | 27% | 12% |
| 2 | The estimate takes an ordinary event's units from a field, shares tests among rules, and fills no sorted map | 12% | 7% |
| 2 | A push weighs its event only where a shared bound leaves doubt. `RejectingColumns` skips a rule that the event passes, or whose like it has just tried. | 12% | 2% |
| 2 | A `Glance` takes the weights that the screen has worked out, and a new event is decoded once. The rest of `KeyFilter.finish`, with that: | 43% | 36% |
| 3 | A key with few events gets no load, which it would not have kept | 7% | under 2% |
| 3 | The index's weights take one pass for each total, and not for each rule | 2.7% | 0.5% |
| 3 | `passPlainFits`, over a `RuleOutline` of each rule | 15% | 12% |
| 4 | The index's chains are followed for 24 keys side by side (three rules, after 160 s) | 27% | 23% |
| 4 | A bucket of histories is one array, and not two lists (24 rules) | 7% | 5% |

The third step can change a statement in one way. A rule that fails the glance but fits exactly no longer bears a part of another rule's claim, which only its strategy counts.

## What failed

- **Fetching the chains in the screen,** for all rows of a block. They were still 8% of the filter's time. It probably allocates more than the second cache holds before it reaches them.
- **Making `FirstClaim` succeed.** We guessed that counts of sites spoil its bound, since one event fills their claim. But a bucket holds eight events for each table,
  and under many rules some rule finds even those too heavy. So it was not built, and `FirstClaim` only gives up sooner.
- **No walk over the rules at all.** Each rule that would have made a claim bears a part of it, and its strategy and throttle go by that.
  Charging groups of rules would change those choices, for about a tenth of the time. It was not built.

## What stands in the way

No part is large any more. Under 200 rules the screen takes 23%, the walk over the rules 16%, the index's chains 11%, decoding events 10%, and the new keys' histories 6%.
There are 1.2 claims an event. Each needs a key as a text, five or six hashes of it, about 30 links of chains and a new history, and most of those miss the cache.
A large gain needs fewer claims, or a filter that takes new keys by the block as the screen does.

## The rig at rest

These are from 150 sites under 200 rules, with about one event a second each. They shared two cores with the coordinators, and **the run was overloaded and failed**, so the figures are rough.

| threads | cores for 1,000 sites | whose |
| --- | --- | --- |
| sites' links | 0.7, half in the kernel: each site's thread wakes eight times a second | the product's |
| sites' cores | 0.4, of which a third is each report's walk over the rules | the product's |
| the network | 0.4 | the rig's |

That is far from the six cores of the run at 1,000 sites, in which the sites' cores took 3.7 and their links 0.9, with thousands of pulls a second.
Compiling 200 rules took a site about 35 ms, and it then held 1.5 MB in all. Only the rig paid that a thousand times, and it now compiles once for each process.
A site's links still have a thread of their own, and a changed catalog still lists every rule to every site.

## Tests

`SharedWorkTest` runs random rulebooks under the `InvariantAudit`, and holds each shared test, weight and price against the rule's own.
It fails if a sum is taken a fifth too low, if some of a key's earlier events are passed over, or if `RejectingColumns` skips the wrong rules. No older test changed.
