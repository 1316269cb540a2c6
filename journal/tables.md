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

With phone numbers, a limit and one of four segments, a row takes 18.2 bytes if each has a limit of its own, and 16.0 with twenty limits. A dictionary for the whole upload would bring the second to about 7, but an edit or a copy would have to carry it. We did not build that.

## A lookup's time

`LookupBenchmark`: 10 million rows, each equally likely, in the thread's own processor time. The machine's other cores were full, so waits for memory were long. Each figure is the range of five passes.

| step, on top of the last | a key that is there, µs | one that is not |
| --- | --- | --- |
| lists as they were, beside a simulation on the same cores | 5.1 to 5.9 | 0.36 to 0.42 |
| a search of the block that spells no entry out | 4.8 to 5.9 | |
| mapped files in place of a system call | 3.3 to 3.8 | 0.33 to 0.42 |
| blocks of 32 rows, and an index that goes by eight bytes and a sample | 1.6 to 2.2 | |

We had guessed that decoding the block was half of it, and the first step gained nothing that we could see. It was the system call, and then about twelve dependent waits for memory in the binary search. The last two changes were not timed apart.
Three waits remain: the Bloom filter, the index, and the block with its checksums. That is about 0.6 µs on this machine. Looking 64 events up at once would overlap them, but answers are worked out lazily, so that a rule pays for no event that an earlier test has ruled out.
A site mostly sees its own phones, so real traffic is kinder than this. We built no cache of rows.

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
