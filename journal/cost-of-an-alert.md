# What an alert costs each thread

## The problem
Under 200 rules, a dozen really match most of a large carrier's call centres. That is 2,000 to 4,000 alerts a second for some minutes, and each names the hundred sites that are slow.
On the rig, the thread that applies the alert log was 61% busy at 400 such alerts a second. The aim was 5,000, beside 30,000 logged events a second.

## The method
`benchmarks/run statements alerts` has real shards raise those alerts at 1,000 sites, on 10 to 100 events each, and revise nearly all of them 2 s later. That is 9,800 records a second.
It tells the processor time of each step, in cores. The log commits at once, so it says nothing of the waits between locations. It checks no alert against the reference, but every build wrote 9,800 records a second, to within ten.

All figures are from one or two runs on two virtual cores of a crowded machine, where the same build differed by a fifth from run to run.

| step, in cores | before | after | runs on |
| --- | --- | --- | --- |
| applying the log | 6.0 | 0.7 to 0.95 | one thread of every coordinator |
| coding the entries for one link between locations | 1.2 | 0.57 | one thread for each link |
| making the entries | 0.22 | the same | the control threads of all owners |
| the shards | 3.8 | the same | the workers of all owners |

Two minutes of these entries, with a snapshot every 16 MB, left a store of 1.3 GB. The log's thread stayed at 0.7 to 0.97 cores, and RocksDB and the collector took one more. Once the code was compiled, the slowest entry took about 120 ms.

## What each change gained by itself
The first three were measured together, at 6.0 to 1.06 cores, and are told apart by the profiles.

| change | gain |
| --- | --- |
| Whether a named site has been removed is looked up in a set. It was a walk over all sites, for each name. | 4.0 cores |
| Batches gather on the heap, and go to RocksDB together (`UnwrittenRows`). Two fifths of the rows, by our count, are then never written, and the others come sorted. A revision reads its id's row once. | writing 0.87 to 0.26, and reading 0.44 to 0.27 |
| Small state is found by hash, and the check of an alert's fence hashes its key once and not for each site. | 0.24 to under 0.05 |
| Another thread writes the gathered rows. The log's own scans merge them in, since a voter scans for its mirrors after each entry. | 1.16 to 0.92 |
| Events and names are encoded with fewer copies. | encoding fell from 24% to 20% of that thread |
| On a link, named sites are coded against the last list (`SiteListModel`), and alerts beyond 1 MB a second are only deflated (`FloodPace`). Both need link format 25, and they were not measured apart. | coding 1.19 to 0.57, decoding 0.83 to 0.33, for 6% more bytes in the flood |
| The proposer's window charges two bytes for a named site, as its entry does, and not the whole name. | By our count, the window holds about 1.5 times as many of these alerts. Not measured. |
| The outbox has an index of each named site's parts (`PartsOfSite`). An alert walked them all, under the outbox's lock, and so cost more as the log fell behind. | Found by reading, and not measured: the benchmark's log is never behind. |

The store's rows are as they were. Gathering costs up to 4 MB of heap, and loses nothing, as the store never had a write-ahead log.

## What did not work
- **A cheaper miss.** We suspected that RocksDB's Java binding throws an exception for each missing row, as some versions do. Ours does not: a miss takes 1.4 µs, with `keyMayExist` or without. A hit takes 3 µs in a memtable, and 7 in a file.
- **Bloom filters for the table of cases.** Lookups stayed at about a fifth of the thread, or a quarter after two minutes.
- **Gathering in the state machine** was not built. Handlers tell readers of a row as soon as its command is written, and the store can keep that true by itself.

## What stands in the way
- The log's thread has little to spare at 5,000. A quarter of it is lookups, most of them a revision's five. Over a third is decoding each command and encoding it again for its rows, which only another stored form would spare.
- The entries are 7 MB a second, and all owners together may have 1 MB on its way. By that arithmetic, 5,000 a second need commits of about 150 ms, and at 350 ms the log takes about 2,000. A wider window would make other rules' alerts [wait longer](alert-floods.md).
- Nearly half of a link's remaining time goes to the blocks of events.
- A revision takes about 170 µs of a worker, some of it for each named site.
