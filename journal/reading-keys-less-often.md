# A site that reads its keys less often

After [the work in blocks](a-site-in-blocks.md), one core carried 118,000 to 140,000 events a second with full windows, where the goal is 200,000. A restart took 22 to 24 s, where the goal is 10.

Figures marked *core* are one thread's time in `benchmarks/run soak`. The others are of three real members under the load of `benchmarks/one-site`; in the long runs the leader had a core, and the followers shared one.
All are single runs on virtual AMD EPYC cores with busy neighbours, and old and new were not run in turn. The start, 0d474416, was not run at 200,000 on this machine, which seems somewhat faster than the last.

## The floor

A site of 200,000 a second has 4 GB of tables and histories, so nearly every probe misses both the cache and the TLB. Even 64 probes at a time took 55 ns each.
An event needs about six of those, 0.27 µs of parsing, and 1 µs for HTTP, TLS, two syncs and the threads between them. That is about 1.6 µs. The rest is the reading of keys that are in doubt.

## Which keys were read

We counted the filter's readings by their outcome, at 100,000 a second. In the two minutes after the windows had filled, it read 7.5 million events for 12 million new ones.
Five million were of popular callees that had levelled off just under their claims. A load never fell, so each was read again every few seconds, and nothing was said.
The last entry had blamed keys with pushed events, but those were 5%.

## What each change gave

| change | before | after | what was measured |
| --- | --- | --- | --- |
| A measured load notes how its events will leave the window (`Ebb`) | 2.8 µs, 918 B | 1.7 µs, 459 B | *core* in those two minutes; statements rose by 0.002% |
| Carry terms once in a beat, and not in each of its reports. A receipt skips a turn of the core. | 4.0 to 4.4 µs, p99 264 to 314 ms | 3.3 to 3.5 µs, 152 to 196 ms | the leader at 202,000 after a checkpoint, both changes together |
| Tables of up to 67 million events, not 8 | 15 tables in a window | 5 | counted, not timed alone |
| `BucketPeaks`, and following a key's chains in step | 3.5 µs | 3.5 µs | the leader just before its checkpoint: no clear gain. In the two minutes before that it was 3.0 against 3.2. |
| Fetch a key's rows into the cache together | 1.35 and 1.43 µs | 1.44 and 1.47 µs | *core* at 5,000 a second: nothing. It was not timed alone at a large site. |
| A replay weighs only the last window (`skim`), numbers are hashed by tabulation, and the tape's pages are used again | 21.7 and 24.4 s | 17.3 s | a restart with 24 million events and `-Xmx320m`, together |
| The rest of this table, tables' pages used again, and a larger first metaspace | | 19.4 s, later 14.8 and 14.2 s | the same; the collector's time fell from 3.5 to 1.4 s, but the machine may have been quieter |
| Fewer copies of bodies, rows and pages | 861 B | 738 B | allocated by parsing and *core* |

## Against the goals

| | now | goal |
| --- | --- | --- |
| events a second with full windows, CSV | 202,000 for 12 minutes, p99 at most 227 ms, none refused | 200,000 |
| the leader's time for an event | 3.3 to 3.5 µs | 3, **missed** |
| allocated, without HTTP and replication | 784 B | 300, **missed** |
| restart with 24 million events | 14.2 s | 10, **missed** |
| at rest, leader and follower | 2.8% and 1.7% | 2%, **missed** by the leader |
| resident | 408 MB and 397 MB | 400, **missed** by the leader |
| p99 in a cold start at 30,000 a second | 274, 288 and (NDJSON) 246 ms | 250, **missed** for CSV |

Two earlier long runs failed. Without the ebb, the site refused from the twelfth minute. With it, but before the last change to carrying, it refused 608 batches in the half minute in which G1 first marked the heap.
The third run passed such a marking, of 2 s, at a p99 of 227 ms. That is little slack.

After the restart of 14.2 s the member refused 31 batches. Its cache had counted 152 MB of the 160 allowed, and we think that the pages which a replay leaves on their way to the disk made it full.
They no longer count. A later restart, with 113 MB of 124, refused nothing.

## The restart

Of 13.6 s of processor time, the core thread takes 4.2, the compilers 4.8, and loading classes and the log 1.5. Stored tables could spare under 3 s, so we again built none.
These were tried on the start's code, one run each, against 21.7 and 24.4 s:

| options | ready after |
| --- | --- |
| an archive of the classes | 19.3 s |
| and higher thresholds for C2 | 19.8 s |
| and for C1 too | 18.0 s |
| the archive, without C2 | 23.4 s |

The archive takes 9 s to make for each build and JDK. Most restarts are upgrades, where it would cost more than it saves. The thresholds would also slow a coordinator's takeover.
With all three and stored tables, 10 s might just be reached.

## At rest

A leader wakes 400 times a second and a follower 200, at 60 to 90 µs each. Half of the leader's are Raft's heartbeats, each of which crosses four threads.
Timing calls out on the peers' own thread (e16a73ae) saved 30 wake-ups and no time, and was removed. Fewer heartbeats would slow a failover.

## Storms

A `mixed` storm raises the *core* from 1.2 to 1.8 µs, which at a mean site is 1% of a core. Such a member's time goes to batches and wake-ups, not to events.

## Long lanes

- A long lane now also indexes its recent events, in tables that go to the tape at once. Before, an investigation of a key that no short rule had got only the archived events.
- A busy key's numbers were kept from beat to beat, but not its rows, so a second reading fetched each row by its number. We take that for the cause of the tasks of 150 to 460 ms that we had seen with a month of events.
  The month was not run again, and eight days had shown no such task even before the change.
- A new version still reads the whole archive. Its longest task, of 218 ms, is unexplained.

## Not built

A third of the events that are still read belong to keys that only share a bucket with a heavy one, as far as we can tell. Keeping heavy keys' weights apart should save about 0.15 µs.
