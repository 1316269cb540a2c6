# A coordinator's processor time

## The problem
In a steady storm on the rig, 10 million phones took 4.9 cores of the active team and 2.6 of the standby. That is about 400 µs and 100 kB of garbage for each pushed event,
where [the benchmark](cost-of-a-statement.md) showed 50 µs. The aim was a third of the cores, 20 bytes for a standing claim, and no pause of over 50 ms.

**The cores were missed by far, the bytes were met, and the pauses nearly.** The last two sections say what stands in the way, and what has changed [since then](#since-then).

## How it was measured
The rig ran as `--cores 2 --members 1 --lose 2=s7 --matches 20`: 2.5 million phones, with about 3,000 pushes and 3,700 claims a second. Its eight cores were its own, but the machine's other 24 were busy,
and all share 32 MB of cache. The same build took 1.00, 1.09 and 1.30 cores in three runs, the last under Flight Recorder. So one run shows little, and we also used

- each thread's time, from `/proc`, and async-profiler attached for 18 s. It can be attached to Java 17, though it crashes it as an agent from the start;
- the simulator with the storm's phones at 400 sites, which counts evaluations and garbage exactly. Its alerts and pushes were the same before and after;
- `benchmarks/run statements`, for each change by itself.

## The roofline
| for one pushed event on that rig | µs |
| --- | --- |
| decoding it, and coding it for the log and the standby: 60 binary decisions and ten cold cache lines each time | 5 |
| finding and unpacking its key, and packing it again | 2 |
| an envelope of up to ten coins | 2 |
| its share of a row in RocksDB | 3 |
| half a datagram, in a virtual machine's kernel | 6 |

With the claims that comes to 0.06 cores, beside about 0.1 for polls, heartbeats and the log's fsyncs.

## Where the time went
| threads of the active coordinator, cores | before | with this work | with fewer pulls too |
| --- | --- | --- | --- |
| shards | 0.49 | 0.30 | 0.25 |
| collector, with its refinement | 0.22 | 0.05 | 0.09, at a goal of 15 ms |
| links | 0.15 | 0.13 | 0.11 |
| control | 0.11 | 0.10 | 0.10 |
| coding for the log's peers and the standby | 0.11 | 0.09 | 0.08 |
| the alert log | 0.05 | 0.04 | 0.03 |
| the rest, without compilers and profilers | 0.11 | 0.09 | 0.08 |
| **all** | **1.24** | **0.80** | **0.74** |
| the third location, which does little but apply the log | 0.24 | 0.18 | 0.23 |

Each is one run. The last row shows how fast the machine was, so a part of the middle column's gain is luck. Another part is the rig's: its coordinators lacked the huge pages that a real node has, and now get them.
The rig's own figure, over the whole run with the profiler, was 0.91 and 0.82 cores, and 0.47 for the standby both times. The slowest alerts took 1,370 and 1,299 ms, and the first page of the pending list 252 and 516 ms.

Counting showed what the profile could not. In one simulated minute, 14,915 pushes caused 12,321 evaluations, with 21 tests of a window each, and a window had eight events on average.
We had expected a few large keys and their convolutions. It was many tiny windows, each paying for the pages, checkpoints and maps that a long one needs.

## What each change gained
| `statements storm --minutes 16 --seed 5 --phones 470000 --away`, each row on top of the last | kB of garbage for a statement | µs, in each run |
| --- | --- | --- |
| before | 33.2 | 90, 74 |
| listed sums | 31.1 | 95 |
| a kept headroom | 28.9 | 78 |
| no key is pending for a pull | 28.9 | 64 |
| the collector, the tables and the small changes | 28.2 | 72, 73, 53 |

All wrote 736 records. The cores were shared, so the garbage is exact and the times are not: the same build took 53 and 73 µs. A third run of the old build gave no figure, as its JVM crashed.
With no site away, one pair took 68 and 47 µs. With `--allowances` as well as `--away`, three pairs took 178 and 97, 225 and 139, and 206 and 117 µs, and 144 and 64 kB.

- **Listed sums** (`Tosses`). Ten coins reach few sums, however high the need. So a short window keeps only those, and is exact at once up to six events, where it tried up to five grids.
  The rough tally uses the same code. A count of sites that the known events reach by themselves builds no map, and a joint distribution reuses its pages.
- **A kept headroom.** A key was weighed when its push came, again in its turn, once more for a known hit, and after each answer. It now keeps the envelope, which any unseen weight can be held against.
- **No key is pending for a pull.** While any site was away, every key with a pull under way counted as pending, because the search among all sites found the window that the heard ones had left open.
  It was then listed, reported as a debt, and evaluated again after each site's answer. That was the "eighth for one site of 400". In the simulated minute, evaluations fell to 10,194, and tests of a window from 261,000 to 164,000.
- **The collector.** A coordinator keeps about 5 MB a second for half a minute or more: the feed's buffer, the links' memories and the packed keys. G1 copied that up to 15 times, and so shrank the young generation to its floor.
  Its refinement threads also scanned the same few thousand cards again and again. Promoting after one copy, and leaving more cards to the pause, took 0.22 cores to 0.09 in a run with the old garbage rate nearly unchanged.
- **Too small to show alone,** each 0.5 to 1% of the active coordinator in a profile: a `Cipher` that was made for each datagram; two walks of all sites' scans in each poll;
  a scan of RocksDB by all 128 queues of revisions after any alert; two threads that woke 100 times a second for nothing; a rescan that packed each key anew.
- **A quadratic step.** After many sites had been unheard, dropping their chunks took 130 ms of the shards, with a search of a list for each. It is now linear.
- **A mirror's entries** went through the range coder a byte at a time, which was 3.5% of a standby member's Java time at the full size's peak. They now go plain. That was not measured afterwards.

## Memory
A key with only standing claims now has no count, no last beat and no level, and a claim's start takes four bytes. A table grows by a quarter, where it doubled.

| `benchmarks/run statements standing`, three claims for each phone | live bytes for each claim |
| --- | --- |
| before, with 12 million claims | 23.4 |
| now | 14.8 |
| now, with 100 million | 14.9 |

Of a phone's 45 bytes, 11 are its slot, 10 its number and flags, and 18 its claims. So a phone with a single claim takes about 29, by that sum. A slot of four bytes would bring it to 23,
but every removal would then have to hash its neighbours again. We did not build it.

On the rig, the active coordinator's pauses were 22 to 63 ms, where they had been 16 to 65. With a goal of 15 ms in place of 30, they were 18 to 47, for 0.04 more cores. We kept 30.
A pause grows with the time since the last, and not with the garbage, so less garbage does not shorten it. The run with 100 million claims shared its cores, so its pauses say nothing.

## What did not work
- **The compiler's usual inlining.** After four minutes its threads still took 0.55 cores, and the shards took 0.65, as they ran unoptimized code.
- **No refinement at all** saved as much, but all pauses took over 40 ms.
- **Our forecast.** We expected the shards' time to follow the pulls, and it fell by a sixth when those fell to a quarter.
- **A path of its own for a first claim** was not built. A claim's 2 µs have no part above a sixth, and such a path would repeat every condition of `LaneState.areHarmless`.
- One run on the rig failed, with late alerts and healthy sites named, while the rig's own sites lagged by 547 ms. It called the machine too busy. We did not rule the build out by more than the two later runs.

## Other traffic
**Waves with a hot number** ran once for each build, with 1.5 million phones, while other programs took two or three of the rig's eight cores. Both runs failed, and they cannot be compared.
The new build took 0.65 cores and its standby 0.39, with 2 of 700 alerts late, the slowest at 2,261 ms, and four healthy sites named.
The old one took 1.20 and 1.00, but the rig's own sites lagged by up to 21 s in its run. So we have not shown that the gain carries over.

**The acceptance rulebook,** which nothing was tuned on, gains little. In 25 simulated minutes of 6,000 phones the shards took 25.0 s, where they took 27.0, with the same output.
Evaluation is under a tenth of that, and did not change. Most of the rest is a batch's fixed cost.

## What stands in the way
**Cold caches.** A statement is decoded in 0.7 µs in the benchmark and in 7 on the rig, by the same code. A site's link has some hundred kilobytes of models, and is used twice a second.
A shard's hundred small objects are cold at each batch too. In the last profile, no method has 1% of the time by itself, and the hottest lines are first reads of a field.

**The shards are now a third.** Even if they took nothing, the rest would be above the aim. It is the price of few bytes, since each event is modelled three times, and of 400 sites that each beat twice a second.

**A site that is away** still adds about a seventh in the simulator, and between an eighth and a half in the benchmark's noisy runs above. The aim was a tenth. Each call of a key that it holds ends a window, whose exact probability takes about 300 µs.
Those windows differ by one event, but a kept joint distribution would take 77 kB for each key.

**An idle coordinator** was not brought under 0.05 cores. With 400 sites and 1,000 phones it took 0.23 to 0.27 in its first half minute, compilers and the rig's queries included. We have no later figure. The gateway, the frontiers and the credits still walk all sites in each poll, for about 0.015 cores.

**The slowest alert** does not depend on the cores. In the simulator, where work takes no time, it took 990 to 1,113 ms: a beat, and the round trips of the report, two pulls and the log.

What is left, by size: lay a link's models out in one array, so that they can be fetched ahead; hand the core thread its reports once for each poll, and not each with a wake-up;
and, on a standby, the fingerprints of `HeldParts`, which were 9.5% of its Java time at the full size's peak. Where sites have allowances, each rise of one still rescans all near keys, which was a fifth of the simulated shards' time.

## Since then
A lone claim now takes [under 20 bytes](a-thousand-sites.md#a-lone-claim). The core thread takes the sites' reports once for each poll (`GatheringExecutor`), and a poll walks all sites in three fewer places.
With one member, that thread had woken 613 times a second. With two, it now wakes 138 to 155 times. A report waits 5 ms longer for that on average. We did not time these changes one by one.

These are `rig --lose 2=s7 --matches 20 --history 400 --seconds 40` on 32 idle cores, in turn, with seeds 76100 to 76102. The later build also has other work, on bytes above all. Every promise held in all six.

| | 1f8eb5500 | 9b3a0b08f | aim |
| --- | --- | --- | --- |
| the active team's cores | 1.61, 1.61, 1.36 | 1.43, 1.37, 1.28 | 1.5 |
| the standby's | 1.02, 0.96, 0.93 | 1.13, 0.93, 0.89 | |
| the slowest alert, ms | 1,286, 942, 1,239 | 976, 937, 1,248 | 1,000 |
| the longest pause of any coordinator, ms | 87, 83, 142 | 100, 37, 39 | 50 |

Each pair favours the later build, but the ranges overlap. The earlier build took 1.9 to 2.1 cores on another day and with 600 s of history, so most of the way to the aim is the machine and the shorter history.
In two local runs we saw the slowest alert come in the five seconds in which the site is cut off. It has to wait for that to be noticed, which no core changes.

**Waves with a hot number** ran once, on eight cores with two members in each team. The active team took 0.7 to 0.8 cores, and 1.7 while the number was rushed. Then 44 of 1,200 alerts were late, by up to 1.6 s, and healthy sites were named.
The rig's own sites lagged by 767 ms, so it called the machine too busy. We have still not shown a gain there.

**An idle coordinator takes about 0.11 cores,** as a mirror in the third location does on that rig, with the log and the rig's questions. Four threads wake 100 times a second, and a poll from cold caches takes 150 to 280 µs.
No method in it has a tenth. To reach 0.05 those threads must sleep until something is due, which changes the timing of every failover. We left it.
