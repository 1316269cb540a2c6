# The costs of earlier builds

The manual gave these figures until 0.8.0. They lack the standby's feed, and mostly the numbers of the sent events, so they can't be held against [today's](../docs/costs.md). They still show which kinds of rule filter well.

With 8,000 phones at 400 sites, four times the harmless calls cost the three example rules 1.11 to 1.41 times the bytes. Four seeds of a mixed storm cost the main rule 217 to 306, since an alert needs every call of its window, and one busy phone can move a figure.

## Whole rulebooks

These are simulated record bytes per 1,000 events at 6145a59b, in the last third of one trace each. We tuned on these traces. `central` is charged for each relevant event once, and `adaptive` also for the alert log's two copies of what it sends.

| rules | traffic | bytes | `central` |
| --- | --- | --- | --- |
| twelve counts, sums and patterns | ordinary calls of 8,000 phones at 400 sites, on the dearest of three seeds | 249 | |
| four with pairs, prefixes and comparisons | the same | 658 | |
| a desk's twenty, in `benchmarks/rules/desk.sql` | `benchmarks/rulebook desk --seed 11 --beat 5000` | 2,541 | 17,496 |
| impossible travel, and 40 distinct callees | `benchmarks/rulebook days --people 2000 --beat 10000`, with the allowances of 400 sites | 275 | about 5,300 |

The alerts of the first three rows equalled the reference's, which for the twelve rules was stopped before the trace's end. One phone with 3.5 calls a second, two alerts and a near miss has nine tenths of the twelve rules' pushes.

Of the rulebooks that `insitu rulebooks --seed 11 --count 20` draws for 24 sites, we simulated thirteen, with a beat of 2 s and shortly before that commit. The median cost a twentieth of `central`, and the dearest a third.

Each of the desk's rules costs this by itself at 400 sites (`benchmarks/rulebook desk --alone`, with seed 11 or 12 and a beat of 2 or 5 s). Figures with an asterisk are of 0.3.0.
The desk's `central` was measured with `--sites 20 --people 600`, so it is rough for rare events.

| rule | bytes | `central` | ratio |
| --- | --- | --- | --- |
| `message_flood` | 0 | 426 | over 1,000 |
| `crowded_range` | 92 | 4,393 | 47.8 |
| `shared_handset` | 192\* | 5,664 | 29.5 |
| `after_hours` | 86\* | 2,441 | 28.4 |
| `premium_majority` | 117\* | 2,483 | 21.2 |
| `gateway` | 335\* | 3,959 | 11.8 |
| `two_at_once` | 260\* | 3,068 | 11.8 |
| `shared_device` | 33 | 352 | 10.7 |
| `cents_then_hundreds` | 81 | 669 | 8.3 |
| `out_of_character` | 121\* | 830 | 6.9 |
| `dialler` | 203\* | 1,313 | 6.5 |
| `too_fast` | 706\* | 2,930 | 4.2 |
| `just_under_the_limit` | 2 | 5 | 2.5 |
| `tried_then_spent` | 37 | 81 | 2.2 |
| `roaming_bill` | 71\* | 127 | 1.8 |
| `never_billed` | 216 | 351 | 1.6 |
| `swapped_and_drained` | 7\* | 10 | 1.4 |
| `pump_and_jeweller` | 83\* | 115 | 1.4 |
| `guessed_cards` | 39 | 51 | 1.3 |
| `listed_ranges` | 6 | 0 | too few events |

[The journal](rules-that-nobody-tuned-for.md) has what each part of the design gains.

## What the larger language costs the main rule

`benchmarks/main-rule CHECKOUT 4417` ran on 0.1.0 and on 0.4.0 in turn, three times each, on 32 quiet cores. All alerts equalled the reference's.

| | 0.1.0 | 0.4.0 |
| --- | --- | --- |
| simulated record bytes per 1,000 events at 400 sites, `ordinary` and `waves` | 37 and 417 | 30 and 403 |
| wire bytes per 1,000 events at four real sites | 563 | 349 to 359 |
| of those, on the sites' links | 130 to 131 | 129 to 135 |
| median alert, ms | 503 to 547 | 507 to 535 |
| 99th percentile, ms | 752 to 786 | 759 to 767 |
| events a second that a site takes, with a core for each member | 114,000 to 142,000 | 320,000 to 358,000 |

## Several streams and days

`benchmarks/takeovers --minutes 2` simulates 400,000 events of 20,000 customers at 400 sites, in two minutes from a cold start. So each first claim is paid for, and none has yet lasted.

| rule of [takeovers.sql](../examples/takeovers.sql) | record bytes | under `central` | ratio |
| --- | --- | --- | --- |
| `ported_then_drained` | 64,848 | 192,123 | 3.0 |
| `stranger_returns` | 1,296,265 | 4,525,861 | 3.5 |
| `mule_account` | 22,043 | 22,370 | 1.0 |

Here `central` was still charged for the log's copies too. Each event of `mule_account` is a quarter of a match, so only its `WHERE` keeps events at their sites.
