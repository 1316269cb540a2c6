# The replication library

## The problem

Every saved event depends on Raft. At 1ecc7e8 we used Apache Ratis 3.2.2, but had replaced its appender, its election
trigger and its followers' acknowledgements, took one of its internal locks, and reflected into two private fields. Nobody could
upgrade it, and no maintainer could have helped. [The earlier notes](replication-on-ratis.md) tell how it came to that. The soak that
had found its bugs was not kept.

We wrote the soak again, to keep, and ran three layers through it and through the same tests and trials:

- **Ratis with our parts**, as it was (d3ae268).
- **Stock Ratis 3.3.0** (46b9008), with its own appender and timer, and only the vote gate in front.
- **Stock SOFAJRaft 1.4.1** (836ea2c, mended in cbca6f8). This is the one that we kept.

## The soak

`tools/soak` runs groups of three and five in one process, on real disks and sockets. Every member appends and reads all the time.
Each round overlaps up to six faults: stops without warning, restarts, pauses, cut or frozen links, hung disks, and old and empty disks.
Then all is healed, and every member must serve again within a minute. `History` checks that replicas agree on every index, that no entry is applied twice,
that order follows real time, that barriers see all earlier acknowledgements, and that each member holds every acknowledged entry.
A stop there is a close behind cut links. Real `kill -9` is left to the trials, and to `insitu bench --faults`.

## Results

All were taken side by side on one shared machine, at load averages of 13 to 40, so only large differences count.
`tools/soak trial` starts real processes with mutual TLS. A failover is timed from the signal until **every** survivor has had an
entry acknowledged, and is given as the median and the worst of 20.

| | Ratis with our parts | stock Ratis | SOFAJRaft |
| --- | --- | --- | --- |
| soak | 802 faults, sound | a member stuck within 9 faults, in 4 runs of 4 | 5,204 faults and 290,000 entries, sound |
| the 28 tests of the layer | pass | 8 fail | pass; see below for two that changed |
| site, leader paused, ms | 482 / 507 | 438 / 691 | 481 / 538 |
| site, leader killed, ms | 559 / 633 | not run | 533 / 591, and 525 / 567 in another series |
| coordinators at 80 ms, paused, ms | 766 / 833 | 1,074 / 1,461 | 741 / 817 |
| coordinators at 150 ms, paused, ms | 1,079 / 1,180 | 1,582 / 12,367 | 1,092 / 1,153 |
| idle wire bytes a second, for each follower | 1,182 | 2,271 | 1,048 |
| the same with one small entry a second | 1,612 | 2,270 | 1,427 |
| most entries of 14 kB a second, 8 in flight | 2,049 | 1,704 | 2,647 |
| % of a core for all three, at 100 entries a second | 50 | 49 | 35 |
| leader's resident MB, with `-Xmx256m` | 486 | 499 | 268 |
| our lines, without the mirror | 3,278 | 2,840 | 3,859 |
| of those, lines that redo or reach into the library's replication | 394 | 0 | 0 |

Stock Ratis is the least code, but keeps no promise about empty disks, and can still [confirm an entry that it has voted away](library-bugs/README.md).
Of its eight failures, six are members that never catch up, one is the heap after a replay, and one was a race in the test itself.
Our old layer is sound, but only by way of the lock and the reflection. That leaves SOFAJRaft.

**We had expected it to be less code, and it is more.** About 550 of its lines are things that the others lack: real snapshots, the scrub, the
proof that a disk is current, and the operator's override. Without them it is as long as the old layer. What has changed is the kind of code. None of it
decides what is sent, confirmed or committed, and it uses only the library's public interfaces. The layer's named time constants fell from 27 to 6.

## What is still ours, and why

- **The vote gate.** See [its own notes](vote-gate.md).
- **The connections.** The library's transport is configured for the whole process and can't hold a certificate against a member's name. Ours also
  leaves names out of messages, and holds the coordinators' heartbeats until their link has been idle for 250 ms.
- **The files.** The gate needs the last entry before Raft starts, the scrub mends single entries in place, and the operator needs to hear why a disk failed. The
  library's RocksDB store offers none of these. We judged that from its source, and did not measure it.
- **When to call an election.** The followers ask each other while the silence lasts, and the best one is handed the library's own `TimeoutNow`.
  With the library's timer alone (836ea2c, changed by hand to 300 ms for a site and 600 ms for coordinators), a paused leader cost
  566 / 684 ms at a site. At 150 ms it cost 1,554 / 9,263 ms, and 35 terms for 20 failovers. An alert can't afford that.

At 150 ms the gap is still about 1.1 s. It is 325 ms of silence and five round trips.

## What went wrong

- **The first long soak lost 13 applied entries,** after 649 faults in one of eight runs, and after 1,200 earlier faults had passed. The fault was in our gate,
  and [is told there](vote-gate.md#the-loss-that-the-soak-found). The figure above is from the same eight seeds after the mend.
- The library answers any failed call with a message of another type. We first parsed that as the expected one, which would have read an
  error's code as a term. The test of a survivor that refills two empty members showed it, before any of this was in use.
- That test also meets a real limit. The library keeps entries in memory until they are applied. Without a bound, an empty member whose leader has just restarted
  holds the whole log in its heap, and with one, neither can go on. Our member reopens its log when that happens, which gains 40 MB each time.

Two tests changed. A leader whose disk hangs now goes on committing on its two followers, so `aLeaderWhoseDiskHangsGivesWay` waits for the change of leader and
no longer expects it before the write. The tests of damage name the new files, and a damaged marker became a damaged snapshot.

## Versions

Between 5eccb74 and 1ecc7e8 the link format changed without notice, and an upgraded coordinator was not ready after 25 s. Now both ends of a link or of a log's connection
name the oldest and the newest format that they have, and use the newest that they share. `tools/test-rolling-upgrade` builds a next release in which every bit of
a link's messages is flipped, and upgrades 12 processes in turn under load. In two runs on a busy machine, each of 150,000 events and 810 alerts, no
promise was broken. The slowest alerts took 1,568 and 1,711 ms, and the longest gaps in acknowledgements were 858 and 893 ms. No real second format exists yet, so nothing consults the log's agreed format but its metric.

## A site's speed and restart: both goals are missed

The goals were 400,000 events a second at an acknowledgement p99 of 100 ms, and a full member (24 million events) ready 20 s after a restart, each with one core for a member.
These are runs of `benchmarks/one-site` on a quiet virtual machine, three or four side by side, with all batches sent to one member. Its cores are slower than those on which
[150,000 a second were once measured](site-memory-and-cpu.md).

| commit | offered a second | refused | p99, ms | restart, s |
| --- | --- | --- | --- | --- |
| 1ecc7e8, on Ratis | 150,000 | none | 1,102 | 24, with 13 million events |
| 1ecc7e8 | 200,000 | none | 2,014 | 28, with 17 million |
| 1ecc7e8 | 280,000 | none | 21,503 | |
| 7bb98a6, on SOFAJRaft | 400,000 | none | 540 and 5,003; a third run did not finish | 28, with 32 million |
| 7bb98a6, `-Xmx448m` | 270,000 until its heap was full | | 183 to 304 | 19 and 21, with 13 million; a third was cut short |
| after admission control and per-rule ceilings | 100,000 | 16% | 295 | 17, with 8 million |
| the same | 150,000 | 40 and 41% | 368 and 764 | 17 and 18, with 8 million |
| the same | 400,000 | 72% | 11,471 | 17, with 8 million |

The new log about doubled what a site can carry, but not with the latency that we wanted. Admission control then took that away. It cuts the filter's rate whenever a report is filed more than
250 ms after its beat, and the site then saves 80,000 to 110,000 events a second whatever is offered. Sending to all three members in turn did not change that.
A report is filed 120 to 150 ms after its beat even under light load, so that limit leaves little room. A longer one was not tried.

In a profile at 400,000 a second, decoding took 31% of a core, indexing 27%, replication 27%, and the JIT compiler was still busy after a minute. A restart has a fixed cost of 8 s or more, half of it in the compiler, and then about 0.45 µs an event.
We kept three small changes, which were not measured apart: a busy site writes one entry for each poll, short fractions are parsed directly, and a node no longer loads Bouncy Castle, which saved its main thread 0.6 s.
Less inlining, later compilation, huge pages and another collector made no visible difference, though those runs were limited by admission control. Nor did fetching the index's buckets ahead and indexing without
pauses between slices. That change was in the runs at 100,000 and 150,000 above, and was not kept.
