# A site that works in blocks

A carrier pays for 1,200 members. With the allowance of one site in 400, a leader took 11.5 µs and 3.2 kB for an event, one core carried 60,000 events a second, and a restart took a minute.
The old `benchmarks/one-site` hid that, since its site had the whole allowance.

Figures marked *core* are from `benchmarks/run soak --minutes 15 --every 300`: one thread's time in the last five minutes, without HTTP or replication. The others are from `benchmarks/one-site`.
Unless it says otherwise, each is one run on virtual AMD EPYC cores whose neighbours were busy. Like runs there differ by up to a half.

## The roofline

A call is 45 bytes of CSV and 14 of log. Parsing it needs about 150 ns. Each of the two lanes needs a hash (12 ns), a few multiplications, and a bucket in each of the window's five tables.
One of them also needs the key's history. That is about 14 cache misses: 2 µs one after another, and 0.3 µs if they overlap. So the floor is about 0.5 µs, and the work is to make the misses overlap.

In the profile of 13a6be9d, buckets were 29% of the *core*, finding histories 19%, the filter 20% and parsing 11%.

## What each change gave

| change | before | after | what was measured |
| --- | --- | --- | --- |
| Parse into columns (`PackedEvents`, 9f6d3363) | 410 to 670 ns, 1,019 B | 250 to 360 ns, 282 B | parsing and encoding CSV, two runs each |
| Index and weigh 64 rows at a time (`BlockScreen`, 4754be3f) | 5.3 µs, 1,962 B | 2.2 µs, 776 B | *core*; both made the same 118,145 statements |
| the same | 662 ns | 147 ns | indexing an event in a replay |
| Filter a large beat in several reports (080ba1f3), together with the last | 251 ms | 120 ms | the longest task in a cold start at 30,000 a second, without the optimizing compiler |
| Make a first claim without a search (`FirstClaim`, 3b140e68) | 8.8 µs, 3,792 B, 120 ms | 6.7 µs, 1,674 B, 75 ms | the same start's first 10 s; 13a6be9d took 16.4 µs |
| Let a bucket clear a key that has a load (0ccde7b7) | 776 B | 724 B | *core*; the time was within the noise |
| Keep numbers in the tables of histories, not references (867a3882) | 5.8 µs | 4.1 µs | the leader at 140,000 a second. The second run rose more slowly, so this overstates it. G1's refinement had been 16% of the profile. |
| Size tables and loads by a backlog's own times (4ea94b85, 8a36d10d) | 70,000 a second near the end | 235,000 to 251,000 overall | 55 minutes of late calls, in order; the second on a quiet machine, three runs |
| Rehearse 25,000 events with mostly new keys, and not 5,000 | 276 ms | 176 and 218 ms | p99 in the first 2 s of a cold start |
| Keep a window's rows in a large heap | 4.1 to 5.9 µs | 3.5 to 3.9 µs | a follower with full windows; the site was smaller too, and its leader gained little |
| Huge pages | 2.1 µs | 1.8 and 2.4 µs | *core*, so within the noise. On a quiet machine they gave 13a6be9d 5 to 11%. |

Rules test a block through `BlockFormula`, which covers flags, comparisons with numbers, AND and OR. Anything else is tested on an `Event`, which the block makes on demand.
So do all rules of a stream that has list tests, and joins. They gain only from the overlapped misses.

## Old against new

| | 13a6be9d | now | goal |
| --- | --- | --- | --- |
| parsing and *core*, two alternating runs | 4.2 and 6.4 µs | 2.1 and 2.8 µs | |
| the same under 200 rules, in their second minute | 61 to 74 µs (quiet) | 31 µs | |
| allocated there, without HTTP and replication | 2,990 B | 1,010 B | 300 B, **missed** |
| the leader's whole time, before the windows are full | 9.3 to 10.0 µs at 60,000 a second (quiet) | 3.6 µs at 205,000 | 3 µs, **missed** |
| events a second with full windows | not run | 118,000 to 140,000, with refusals and a p99 of 420 to 630 ms | 200,000, **missed** |
| p99 in a cold start at 30,000 a second | 1,078 to 2,027 ms in the first 5 s (quiet) | 176, 218 and (NDJSON) 150 ms in the first 2 s | 250 ms |
| restart with 24 million events that came as a backlog | not run | 15.9, 16.4 and 16.8 s (quiet) | 10 s, **missed** |
| the same from a real log of 78 minutes | 56 to 61 s at 9355888e | 26 s | |
| restart on two cores | 128 s with 66 million events at 9355888e | 48 s with 104 million | 15 s with 66 million, **missed** |
| at rest in the first minute, leader and follower | 9 to 11% and 7 to 8% (quiet) | 8.3% and 5.3% | 2%, **missed** |
| resident, with 78 minutes of a mean site | about 660 MB at 9355888e | 476 MB with `-Xmx320m`, just after a restart | 400 MB, **missed** |

The quiet figures are of three alternating runs. Our script let warnings push most of the new build's lines out of the output that was kept, so only its restarts and backlogs are known from there.
After those six restarts the member refused nothing, and p99 was 173 to 241 ms in its first 10 s. We never reproduced the 503s that had followed a restart of 9355888e.
Their likely cause is that a follower read the events of every key in doubt, in one task, with cold code. It now asks the buckets first.

## Why 200,000 does not hold

The site took 205,000 a second for two and a half minutes, at 73 to 87% of the leader's core, and began to refuse in the seventh minute. At 151,000 its p99 passed 250 ms in the ninth minute, and it refused from the eleventh, at 7 µs an event.
Once windows are full, the filter reads 0.4 old events for each new one. They belong to the few keys that are close to their claims. Each is about ten cache misses in a row, and a system call unless its row is in the heap.
Two fifths of them are reads of keys with pushed events, after which nothing is said. That is probably because a push does not lower the key's load, so its next event has it read again. Ending that, and reading a key's rows as a block, would come next.

## The restart

We chose **no durable index**. Rebuilding takes 3.5 to 5 s of the 16. Stored tables would need the hash's secret on disk, and a proof that they match the log and the rules' weights, or a stale one would lose matches.
[Long lanes](../docs/architecture.md#long-lanes) have a store of their own, which the log could not rebuild. An empty member already needs 7 to 8 s on one core, half of it for the compilers.

These were tried on one log, one run each:

| options | ready after | compilers | collector | core thread |
| --- | --- | --- | --- | --- |
| a node's, with a larger first metaspace | 20.9 s | 4.5 s | 4.0 s | 7.6 s |
| and thresholds for C2 about ten times as high | 22.1 s | 3.5 s | 2.7 s | 10.1 s |
| those, higher ones for C1, and the serial collector | 19.6 s | 2.7 s | 0.7 s | 9.8 s |
| those for C2, and an archive of the classes | 18.0 s | 2.6 s | 2.8 s | 8.5 s |

We kept none. The archive takes 10 s to make for each build and JDK, and needs a trial run. With stored tables as well, it might just reach 10 s.
We also rejected calling a member ready before its old events are indexed. A rolling restart would then go on while that member can't lead.

## Also tried

- **The serial collector.** It gave 13a6be9d nothing (5.4 to 5.9 µs against 4.8 to 5.7). A full collection of 185 MB took 162 to 171 ms, so we expect the busiest site's to cost it its lead.
- **Compilers at a lower priority.** In a cold start p99 was 303 ms against 276. Without the optimizing compiler it was 122 ms, but a warm event then costs about twice as much.
- **Waking a replay's reader less often** (ca074cc9). That saved 60% of the context switches and no time: 20.9 and 18.6 s against 17.1.
- **Flat tables for all of a history.** Its terms are shared between keys instead, which leaves one object to miss.
- **Several parts of a report in flight.** One at a time limits a site to some tens of thousands of new keys a second. But a move of another member could take one part's step, and the next part would still apply. Not built.

## At rest

A wake-up costs 50 to 120 µs here, whatever it does, and a member had over 200 a second from its own timers. The core now polls every 100 ms and at each beat, unless something waits, and the log's keeper as seldom while a leader is heard (714ed5a7).
What is left is mostly Raft's ten heartbeats and four entries a second, each of which crosses four threads in code that is still interpreted.

## Wrong guesses

- Two cold starts seemed to fall seconds behind with the leader a third idle. The sender called `Thread.sleep(0)`, which yields a busy core for a whole time slice.
- Reading cells through `CharSequence` cost nothing with C2, and ate the whole gain of the parser without it.
- The stack of the stuck member had shown `EventStore.batchOf`. That was only where the thread happened to be, in one task that filtered every new key.
