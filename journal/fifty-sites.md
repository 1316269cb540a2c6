# Fifty sites on the sharded coordinator

Each run had 50 sites of three members at 5,000 events a second, 3.75 million phones and the three example rules. The members shared nine virtual
machines of 8 cores, and six coordinators had 4 cores each, two in each of three locations. The machines' speeds vary, and each figure is from one run.
[docs/field-test.md](../docs/field-test.md) has the commands. The simulator and the local clusters had shown none of the failures below, as they have too few keys.

## Bytes

Round trips were 20 to 150 ms, and there were no faults. The build is 2def9e2 with the change of cf7dcc2. The figures are wire bytes per 1,000 events.

    ./insitu field run $HERE --start … --phones 3750000 --seed 9105 --storm mixed --storm-at 690 --hot-at 9000 --seconds 1380

| | ordinary, seconds 600 to 690 | the storm's second window, 1,290 to 1,380 |
| --- | --- | --- |
| the sites' records: claims, pushed events and answers | 25.1 | 186.8 |
| the coordinators' records: the standby's directory, and requests | 22.5 | 60.0 |
| the coordinators' heartbeats | 4.3 | 4.2 |
| the alert log, with its headers and heartbeats | 11.6 | 79.5 |
| the rest: beats, and the headers of UDP, TCP and TLS | 25 | 268 |
| **in all** | **89** | **599** |
| the aim | 70 | 300 |

**Both aims are missed.** The ordinary figure was 97 before. The storm's first window cost 191 in its first half and 336 in its second, and we measured only the first 90 s of the next.
The coordinators' interfaces carried 0.99 to 1.01 times what we counted. A member took 0.2 cores, and no link passed 6 kB in a second after the first window.
Every event was checked against the reference, and **no promise was broken.** The slowest of 3,830 alerts took 1,286 ms.

An earlier run, on another seed and without a check, gave 90 for seconds 600 to 640.

We cut none of these. On ordinary traffic the directory costs nearly as much as the claims that it points to, and [leaving first claims out](standbys.md#what-is-still-poor) would bring the
ordinary figure to about 70. The datagrams' headers follow from the beat, and the log's heartbeats from the time that its leader's death may take.
In the storm the largest part is headers, as each site exchanges some 30 small messages a second: urgent requests leave at every poll. Gathering them for a few tens of milliseconds is what we would try first.

**`central` costs about 8,100 bytes,** at 8.1 for each pushed event (1bbd355, ten sites and one coordinator with 8 cores, two minutes, not checked). It did not keep up:
backpressure held the busier sites back, so that acknowledgements took up to 95 s. At 50 sites, two coordinators of 4 cores were overwhelmed at once.

## Faults

These two runs are of f2b5b27, with a `mixed` storm from the start and `--frauds 300`. The failures below had used up our time, so they lasted only 375 s, which is within the storm's first window.
Each killed and paused a site's leader and a site's follower ten times, and a standby three times. The active location's first member, its last member and the log's leader
were each killed once and paused once, 55 s apart. A victim was out for 4 s. The faults overlap, so a delay can't be laid on one kind.

| round trips | alerts | median | p99 | slowest | the aim | late | bytes in the 30 s after a fault of those three |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 80 ms | 6,648 | 563 ms | 1,154 ms | **2,079 ms** | 1,500 ms | **1** | 475 to 622 |
| 150 ms | 6,787 | 748 ms | 1,377 ms | **2,213 ms** | 2,000 ms | **3** | 482 to 622 |

The median and p99 leave out the first 30 s. **Both aims are missed,** but in 94 million events each, nothing was missed, false or repeated, and no status was wrong. At 80 ms the late match was completed
about when the killed first member came back, and otherwise the slowest took 1,447 ms. At 150 ms the three were completed within a second or so of a site follower's pause, and 2 s before a coordinator's fault. We did not find the causes.

The quietest spans between faults cost about 410 bytes, so a takeover within a location costs at most 1.5 times the storm, which meets the aim of twice. The death of a whole location
meets neither aim: see the third and fifth items below.

## What failed on the way

1. **The cold start collapsed** (ceb0232, and again at 52f0c1e). All phones are claimed within seconds. Each batch and checkpoint made a shard look at all of its open keys, but a turn
   evaluated only a few, so the backlog never shrank. A profile had a tenth of the shards' time in evaluation. Takeovers followed each other for minutes, at 7,000 to 17,000 bytes.
   Our first guess was that heartbeats waited behind reports on the link between neighbours, and f78bd53 gives them connections of their own. The profile came later, and
   71a1b47 settles a harmless claim at once and lets the chores earn a turn more work. We did not try either change alone. With both, a cold start has no takeover.
2. **A restarted coordinator made its location seem dead,** as it spoke for it before it had heard its neighbour. That was mended in b5a82b6.
3. **A recovery without a warm standby never ended.** This run was at 80 ms, on 8761e8d with the changes of 1052f7d and d96fe34. Its first 470 s had a whole location's death, which took 2,774 ms,
   and 6 faults of single active coordinators or log leaders, after which the slowest alert took 1,481 ms. Then a fault struck 4 s after shards had been handed back, before their last owner had a copy again,
   and alerts took up to 20 s. After the next fault there were none for the last four minutes: **8,275 matches were missed, 405 were late, and 1,620 statuses named healthy sites.** None of 9,731 records was false.
   The sites restated all keys faster than the gateway's link to its neighbour carried them, and each dropped message began a site's recovery anew. A second run showed the same, with 139,007 drops.
   Since c4f9557 the gateway takes restatements at that link's pace. We then killed two locations 30 s apart, at 150 ms. Nothing was dropped and the recovery ended, but **only after 82 s**,
   as some sites' connections timed out while they were held back.
4. **A near standby needed 30 to 40 s to become warm,** since the sender stopped at 16 kB until its next poll. It needs 15 s since bedcf68.
5. **A location's death cost six times the usual bytes for minutes** (1,736 in the first 30 s, against 256 before). The successor listed its inherited directory in 64 rounds where 300 were meant, and began
   again whenever a shard moved. cf7dcc2 mends the pace, which should save a third; we did not measure that again. The rest is fetches of the storm's keys.
6. **A restarted coordinator seized all shards from its live neighbour,** in two of three restarts. We infer that its links' thread stalled while its liveness thread went on counting silence.
   Since f2b5b27 the one drives the other.

## What is still poor

- A coordinator drops the shards that it hands back, so they have no warm copy for some 15 s. It should keep them as the copy.
- Each move of a shard empties its directory in the other location, which then takes five minutes to fill. The old one should serve until the new one is whole.
- A fault in either of those spans stops all alerts for 20 to 80 s at this size.
