# Tables

## The problem

Real rules hold a phone to its own credit limit, and price a call by its prefix. All of that had to be stamped on every record upstream, and "a SIM swap, and spending of over 100" could not be written at all.
A table of 10 million rows must load while alerts stay on time, in 100 MB of a member's heap. A changed row must reach the sites in 2 s, and a lookup may add 2 µs to an event.

[Lists](lists.md) already had versions, transfers, recovery and backups. So a `Change` got a third part, its values, and nothing else of that path knows of tables. A lookup is a hidden column that holds a value in place of a flag.
The options below were weighed by reasoning, except where a figure is given.

## Where the declaration lives

A rule's text is parsed again in a dozen places, against streams alone: at sites, from the history, from backups.

| option | why not |
| --- | --- |
| A table is a kind of stream in the catalog | Every loop over streams, from ingest to retention, would have to pass over it |
| Every parser is given the tables | Old versions of rules are stored with their streams only |
| **A hidden column stores its table's key and its own column** | chosen: only the first parse of a rule needs the catalog's tables |

What a stream already has comes first, so all nodes read a rule alike, even after two catalogs were merged.

## What a row looks like

By position, a row would be read wrongly after coordinators lost their log and a table was declared anew in another order. So a row begins with a 4-byte tag of each column's name and type, and then has the values.
A row shares its first bytes with its block's first row, so the tags cost 9 bytes for 32 rows. Values that the block has had are a back reference. Defaults at the end are left out, so a new column changes no row, and the next upload's difference stays small.

With phone numbers, a limit and one of four segments, a row takes 19.2 bytes if each has a limit of its own, and 16.8 with twenty limits. A dictionary for the whole upload would bring the second to about 7, but an edit or a copy would have to carry it. We did not build that.

## A lookup's time

`LookupBenchmark`: 10 million rows, each equally likely, in the thread's own processor time. The machine's other cores were full, so waits for memory were long. Each figure is the range of five passes.

| step, on top of the last | a key that is there, µs | one that is not |
| --- | --- | --- |
| lists as they were, beside a simulation on the same cores | 5.1 to 5.9 | 0.36 to 0.42 |
| a search of the block that spells no entry out | 4.8 to 5.9 | |
| mapped files in place of a system call | 3.3 to 3.8 | 0.33 to 0.42 |
| blocks of 32 rows, and an index that goes by eight bytes and a sample | 1.6 to 2.2 | |

We had guessed that decoding the block was half of it, and the first step gained nothing that we could see. It was the system call, and then about twelve dependent waits for memory in the binary search. The last two changes were not timed apart.
Three waits remain: the Bloom filter, the index, and the block with its checksums. A profile gives them 0.5, 0.8 and 0.5 µs on this machine. Looking 64 events up at once would overlap them, but answers are worked out lazily, so that a rule pays for no event that an earlier test has ruled out.

### In a site

We had guessed that real traffic would be kinder, since a site sees only its own phones. It was worse, as indexing pushes the table out of the processor's caches between beats. This is `Soak --lookup`, at 5,000 events a second beside the three example rules, in minutes 4 to 6 and 6 to 8 of one run each.

| the further rule | µs an event in the core | with `RecentRows` |
| --- | --- | --- |
| tests a plain column, and passes nothing | 1.08, 1.40 | 1.07, 1.10 |
| tests each callee for a prefix in the table, which none has | 2.15, 2.09 | |
| looks each caller up, and passes nothing | 4.30, 4.02 | 2.58, 2.97 |
| `SUM(duration) > 10000` with `SETTLE` | 5.21, 4.84 | 5.31, 5.83 |
| the same bound from each caller's row | 8.81, 9.52 | 8.48, 8.87 |

`RecentRows` is one flat array of 64-byte slots, so a hit is one wait and the collector has nothing to trace. It costs a miss a fourth wait: with equally likely rows, a lookup went from 1.6 to 2.2 µs up to 1.8 to 2.6, and 3.4 in one pass. Rows of over 58 bytes always miss.
The last two lines differ by more than a lookup, because a rule with a table has a lane of its own. It made 200,000 statements where the constant one, which shares the main rule's first claims, made 100,000. **That is what stands in the way now:** lanes are parted by their tables only because a first filling restarts them, and could be joined once all are filled.

Our first runs of this benchmark were void. Its catalog was of level 8, which has no filled lists, so every lookup was missing. We noticed because limits that differed a hundredfold gave the same count of statements.

### On real nodes

With 12 nodes on eight cores, six senders got a site to save 358,000 events a second, and 101,000 once a rule tested each callee for a prefix. A second run gave 300,000 and 96,000, and 34,000 with a bound for each caller too.
That is 7 µs an event for the prefix, where `Soak` shows 1. The packed path has not changed the ratio much: lists had given 248,000 and 107,000 on three cores.
On a crowded machine, a list of 100,000 entries also cut the rate to under a third, and the same rule with `LIKE` did not cut it. No batch was refused, and the cores' threads were far from full.
We suspected `AdmissionControl`. **That was wrong:** it only refuses, and it had refused nothing. It is the rule's work after all.
Each sender waits for its answer, and a save passes through the core thread several times. So senders stand still while a beat is indexed, and that work adds to each event's time even if the thread is half idle.
Those nodes also had only the quick compiler, under which the test costs three times what it does in `Soak`.

This is the same phase with 1.3 million rows, on eight idle cores. Of three runs of each commit, only those on a quiet host count: one before and two after.

| | events a second, without and with the prefix | the rule's µs an event, by those | by the core threads' time |
| --- | --- | --- | --- |
| the quick compiler | 437,000 and 233,000 | 2.0 | 1.9 |
| both compilers | 427,000 and 361,000 | 0.4 | 0.7 |
| the quick compiler, after the change below | 426,000 and 292,000 | 1.1 | 1.2 |
| both, after it | 410,000 and 368,000 | 0.3 | 0.5 |

Half of that work was making an event of each row, with all its columns, only to read one answer. `SavedBlock` now unpacks just the test's operand. With both compilers the gain is within the noise.
With a bound for each caller as well, senders do get 429. That phase gave 198,000 and 229,000 before, and 157,000 to 210,000 after, so it may have lost something. The runs on a crowded host ranged as widely.

## Bringing it to the sites

[The manual](../docs/tables.md#costs) has the run with 10 million rows. The upload went into the log at 2.3 MB a second, and to each site at 1.4, both paced so as to delay no alert.
For a large cluster the gateways' 8 MB a second is the limit: 194 MB for each of 1,000 sites is over two hours from three gateways, and edits wait behind it. We have not run that. Compressing the pieces, or letting sites pass them on, is what would help.

## What lists had cost the other rules

One hidden column took its whole stream off the packed path, so the main rule too read each event as objects with all its columns. `PackedScan` now leaves the saved columns packed, and makes an event only for a row whose answer is read.

## A long list that keeps changing

The leader copied a list into the log after every 20,000 edits. What a copy replaces is kept as long as its events, so at 100 edits a second a table would have had 36 copies, and a gigabyte of heap. We found that by reading, and did not run it.
A copy now waits for one edit in 50 entries, and the Bloom filters of long runs lie outside the heap. Edits are kept sorted, since a copy and each page of a listing sorted them all on the site's thread.
Each edit still takes about 170 bytes for as long as its events, which is 120 MB at 100 a second.

## A bound for each key

For `SUM(a) > MAX(limit)`, the old envelope knew only that the sum is positive, so every event left its site. Each event's own limit is at most the window's, so the shares `a / limit` of a hit come to at least 1.
An event without a limit must weigh 1, since another site may have the event that brings one. So must one with a limit of 0 or less, even without an amount. `MIN` has no such bound: one event with a low limit can make a hit of all the others.

The share is an ordinary sum in ten-thousandths, so filters, claims and pulls needed no change. It is used only where the `MAX` reads a lookup, since a stored rule must keep the filters that its sites have.

## Lookups inside lookups

An archived event is answered anew when a table is first filled. If its answer also reads another table, that one's version of the time may be gone. So a site selects anew only while it has the first version of both, and otherwise gives the `gap` that it gives for a list.

## Backtests with today's lists

The task names the versions, and a site waits until it has them. Using whatever a site holds would have given the old answer in the usual case, a `put` and then a backtest, and could have changed between two passes.

## How it is checked

`reference` looks values up in plain maps. The enumeration of worlds asks the tables anew in each world, and a `HAVING` on two streams is held against the same rule on one stream with a column that tells them apart.
The ordeal's seeds with 2000000000000000 added draw all of this amid its faults, and compare each looked-up value in an alert with the version that the site names for that event.

Seed 2002000008000000 had three matches that waited 12 to 14 s for a cut-off site. That site had sent events of their keys for other rules, and such a push takes along no answer of another lane's lists, and nothing for a rule on several streams.
We take it for [the known needless hold](needless-holds.md#what-is-left), which lookups will make more common. The answers of a filled table are final, so a push could take them along.
Of the first 36 seeds with tables, none gave a wrong or a missing alert, and five had late ones. Besides that one, two were the ordeal's own costly key, one was 54 ms late, and 3012000008000031 was up to 5.8 s late under four faults at once, for a cause that we did not find.
No seed of the ranges that last for hours has been run to its end with tables.
