# The alert log on disk

## The problem

Every coordinator held every record on its heap, with a tree of window ends for each key, and a voter with mirrors held every
log entry as well. A start replayed the whole log. The thread that evaluated keys also applied entries and answered readers.
A flood of 220,000 alerts with long texts filled a heap of 1 GB, and nothing could be searched.

## Which store

The state machine sees only sorted tables of bytes (`KeyValueStore`), so the simulator runs the same indexes on a skip list,
and two stores could be tried under the same code. Commit `e87ff4f` has both. `AlertStoreBench` applied 10 million alerts
with three events each, on keys drawn from 30 million. Each figure is from one run, with both running side by side on a busy machine.

| | RocksDB 11.8.1 | SQLite 3.54.1 |
| --- | --- | --- |
| alerts a second, first and last 2 million | 77,000 and 57,000 | 32,000 and 22,000 |
| slowest entry of 500 alerts | 26 ms | 197 ms |
| a key's alerted ends | 5.9 µs | 6.4 µs |
| slowest of 200 searches by key | 2.8 ms | 2.7 ms |
| on disk | 1,383 MB | 3,036 MB |
| a snapshot | 0.16 s, of hard links | 9.2 s, a whole copy |
| the library's jar | 92 MB | 12 MB |

SQLite never synced and committed once in 500 alerts. We had expected its random inserts to collapse as the tree grew, but with the
file in the page cache they did not, and it would carry 5,000 alerts a second. Snapshots decided. The replicated log needs one
every 16 MB to keep starts short, and copying gigabytes that often is not possible. RocksDB's price is its jar, and 200 to 300 MB outside the heap.

## Choices within it

**The store has no write-ahead log, and a voter does not trust it.** A voter starts from its latest snapshot and replays the rest, so there is one
account of what is durable. Each command is one atomic write that includes its position in the log. So a snapshot can be taken on
another thread at any moment, even within an entry, and replay skips what it already has. `SnapshotTest` restores after every single write.

**Small state is stored as the commands that are still in force.** The rules are rebuilt by replaying the commands that changed
them. No state needs a second encoding, and a new command needs no snapshot code.

**Indexes are ordered by offset first.** An index ordered by key would need a deletion for each removed record. Ours is cut into segments of 262,144 offsets, so
retention is three range deletions, and a search seeks once in each segment. The index by time has only the least and greatest window end in each 1,024 records. That is enough because
alerts come nearly in time order; a steady stream of late ones makes a search read up to an hour of records.

**What prevents duplicates is kept apart from the records.** It lasts as long as `QUIET` needs, up to a year, whatever retention has removed.
Applying the log also sweeps it, so all coordinators forget the same ends at the same entry and go on refusing the same alerts. Our first sweep forgot an end once `QUIET`
had passed. The ordeal showed that an alert's evidence can hold a window pending for a whole `WITHIN`, so it now waits for the longer of the two.

**Alerts that await a revision are in the store too.** We first left them on the heap, thinking them rare. But while any one site is cut off, every alert is one, and all were
gone through on every beat for an hour. Now each shard reads its own a page at a time, when they are new and when a site returns. With a site cut off, the evaluating coordinator's live heap was
23.7 MB after 100,000 such alerts and 24.1 MB after 1.6 million.

**Retention is a command in the log.** If each coordinator trimmed by its own clock, one would answer 410 where another had the record.

## Mirrors

A mirror used to start from the first entry each time. Now it keeps its store, and tells a voter the index and checksum of its last entry. Every store holds the latest
128 MB of entries. If the voter finds that entry among them, it goes on from there. Otherwise it sends a snapshot: the mirror is too far behind, or has entries of a log that the voters have lost.
Indexes are the same at every voter, so a mirror can change voters at any moment.

The mirror acknowledges entries, which bounds what waits for it. It has three time constants where it had five. A forwarded append needs no timeout, because
the voter's answer to each heartbeat says which calls it has finished with.

## Measured

Three voters and a mirror ran as processes with heaps of 1 GB and round trips of 20 ms, on a machine that was busy with other work. A feeder in one voter handed
alerts to its proposer, so these figures cover the path from a proposal to a reader, and no evaluation. It was one run.

| | after 100,000 alerts | after 20 million |
| --- | --- | --- |
| live heap of two voters and the mirror, MB | 23.3, 22.7, 19.0 | 23.5, 23.1, 19.0 |
| resident, MB | 293 to 307 | 496 to 609 |
| data folder, MB | 21 to 31 | 2,630 to 2,880 |
| at 5,000 alerts a second, the slowest to reach a reader | 91 ms | 84 ms |
| from a start after `kill -9` until ready, six times | | 4.2 to 6.1 s |
| a search by key over HTTP, slowest of 900 | | 20 ms |
| a search by time | | 12 to 39 ms |

The log took 43,000 to 52,000 alerts a second at its limit. All four coordinators served the same records. The files were in the page cache; a search by key on a cold
disk reads one block in each of the 77 segments.

A mirror with an empty disk was ready after 87 s. A voter fetches its snapshot across the wide area, and took 197 s.
While it does, the leader takes no further snapshot, which would trim the entries that the voter needs next.
