# What the sharded coordinator can carry

These figures replace those of [the old coordinator](coordinator-memory.md). Unless a section says otherwise, each is from one run on virtual machines, whose speeds
differ by up to a factor of two. A core here is a virtual one. The drivers were throwaway programs, and are not in the repository.

## Heap in a storm of three hours

This is simulated and extrapolated. We played the three example rules at 400 sites, with two coordinators in each location and a storm
on 5% of the phones from the start. Every 15 minutes we walked the objects of the active location's coordinators, which are the owners and
their near copies, and added up their sizes. The alert store is left out, as it is on disk. The last column extends the line
through the two sizes, at their highest readings, to 30 million phones.

| storm | build | 40,000 phones | 120,000 phones | 30 million phones |
| --- | --- | --- | --- | --- |
| `storm` | before 1052f7d | 25.5 MB | 71.1 MB | 17.1 GB |
| `storm` | after | 20.5 MB | 55.9 MB | **13.3 GB** |
| `mixed` | before 1052f7d | 17.3 MB | 47.0 MB | 11.1 GB |
| `mixed` | after | 14.8 MB | 38.3 MB | **8.8 GB** |

The heap stops growing after about 45 minutes. We stopped the larger `storm` after the change at two and a half hours. The aim was 16 GB, which the live objects meet. A real heap must be larger: sites are throttled
once the owners' own estimate passes a third of it. That estimate extends to 10.8 GB in the `storm`, so a location needs about 33 GB of heap to refuse nothing.
The simulated coordinators had no budget, so we did not see refusals or their absence directly.

The change packs keys of up to 256 events and sites, where it was 64, and leaves the key's own text out of each event.

### Without near copies

We measured again at c7568e5, where an owner's teammate keeps no copy. The rules and the method were the same, with one coordinator in each location and a reading every five minutes.
The machine was busy, so the runs are smaller, and some were stopped early. Those at 20 sites cut the allowances into 400 shares. Each row is one run, at its highest reading.

| storm | sites | phones | minutes played | live objects | the owner's estimate | the estimate, scaled to 30 million phones |
| --- | --- | --- | --- | --- | --- | --- |
| `mixed` | 20 | 8,000 | 180 | 3.0 MB | 2.4 MB | 8.8 GB |
| `mixed` | 20 | 24,000 | 180 | 5.1 MB | 4.5 MB | **5.6 GB** |
| `mixed` | 400 | 40,000 | 90 | 9.0 MB | 7.1 MB | 5.3 GB |
| `storm` | 20 | 8,000 | 110 | 4.1 MB | 3.6 MB | 13.5 GB |
| `storm` | 20 | 24,000 | 50 | 7.5 MB | 7.3 MB | **9.1 GB** |

The last column is in proportion to the phones, and is uncertain. A few watched phones that call very often have more than 256 events, so they are not packed, and each of their
events counts 256 bytes. They make up about half of the estimate or more, and a small sample may have too many or too few. The line through the two sizes at 20 sites gives 4.0 GB for `mixed`
and 6.9 GB for `storm`. Packing such keys in pieces would save most of that half, and was not tried. Again no budget was set, so the absence of refusals follows from the estimate.

The budget was a third of the heap, which would make 17 GB for `mixed`. That share left room for the copies, which the estimate did not count: live objects were 1.2 times the estimate,
and now grow by no more than it does. At **two fifths**, a full budget therefore takes no more heap than before. A half would be too much, since light sources may add half a budget, and costly
verdicts a quarter of the heap. So `mixed` needs 14 GB and meets the aim of 16, and `storm` needs 23 GB and misses it. We did not flood a real process at the new share.

## Pushed events a core-second

Eight real sites pushed every event (`central`) to coordinators that were pinned to their cores, with no added delay. All events were of a
`mixed` storm, under the main rule with a window of 30 s, so that a steady state comes soon. The rate rose every 15 s. The limit is the
last step before a site first refused a batch. Processor time is the whole process's, with TLS, decoding, the collector and the alert log. The commit is 2def9e2.

| coordinators | limit, events a second | cores used there | events a core-second | against the first row |
| --- | --- | --- | --- | --- |
| one, with one core | 15,000 | 0.6 | 25,000 | |
| one, with four cores | 56,000 | 1.8 | 32,000 | **3.7** |
| four, with one core each | 32,000 | 2.3 | 14,000 | **2.1** |

An earlier run of the second row, with a faster rise, reached 80,000 a second at 37,000 to 41,000 a core-second, but had one refusal on the way.
A steady 30,000 a second took 38,000 a core-second. So **the aim of 40,000 is missed, narrowly, and so is three times the load for four times the coordinators.**
Four coordinators pass three quarters of all events on, and copy every changed key to a neighbour, which a single one does not do.
No alert was late below these limits. Above them, four coordinators had alerts of up to 4.7 s before backpressure caught up.

The limit comes at about half of the cores, since all sites report on the same beat, and backpressure sets in when keys wait for a quarter of a second.

The first profile had over half of a shard's time in unpacking keys. Two things were behind it. Every event of a key was decoded, though most are older than the
window that is evaluated, so values are now decoded when they are read. And each byte's bounds check was a real call, which we put down to the compiler's rule against inlining methods of
an exception class. The profile is flat now: evaluation has a quarter of the shards' time, and link decoding a quarter of all.

### One coordinator against four, without copies

We measured again once no key was copied to a neighbour. The build was 4e4e1c0 before its rebase, so it lacked the lag metrics. The method was the same, with a new driver.
It added phones every 15 s, so that the rate of one coordinator rose from 4,000 a second by 2,000 up to 20,000, and then by about 14%. Four got three times those rates.
Each site got a batch every 100 ms, and ten matches a second were planted. The two clusters ran at the same time on separate cores of an otherwise idle machine with 32, and each coordinator had 4 GB of heap.

| run | limit of one, events a second | cores used there | limit of four | cores used there | ratio |
| --- | --- | --- | --- | --- | --- |
| 1 | 12,000 | 0.44 | 42,000 | 1.85 | 3.5 |
| 2 | 16,000 | 0.60 | 42,000 | 2.19 | 2.6 |
| 3 | 23,000 | 0.64 | 36,000 | 1.99 | 1.6 |
| 4 | 14,000 | 0.54 | 48,000 | 2.06 | 3.4 |
| 5 | 16,000 | 0.54 | 48,000 | 2.06 | 3.0 |
| 6 | under 4,000 | | under 12,000 | | |
| medians of 1 to 5 | 16,000 | | 42,000 | | **2.6** |

In run 6 both clusters stalled together from the start, and sites took up to 25 s to acknowledge a batch. We suspect the disk that they shared, but did not confirm it.
Runs 4 to 6 were added because the first three differed so much.

So **three times the load is still not reached reliably**: three runs reached it, two did not, and the medians give 2.6 where the old run gave 2.1.
The limit is noisy, since one wait of a quarter of a second can set it: in run 4, four coordinators later took 69,000 a second for a whole step with no refusal.
Every limit was set by a refusal. Below the limits every planted match was alerted, and the slowest alert took 1.14 s from its last event's time. Above them, in runs 1 to 5, it took 4.0 s.
We did not hold the alerts against the reference.

The threads' processor times show where the rest goes. These are microseconds for each event, at the limits of runs 2 and 5:

| threads | one | four |
| --- | --- | --- |
| shard workers | 19 | 20 |
| links and their codec | 3 | 10 |
| the JIT compiler | 4 | 9 |
| the collector | 4 | 2 |
| all others, with the alert log | 5 | 7 |
| all | 36 | 47 |

The shards' work divides evenly. Links cost three times as much, as a gateway encodes three quarters of the events again and their owner decodes them again.
Each process also compiles the same code for itself, and was still doing so after two minutes, so a longer run may favour four. We did not try one.

## Alerts a second

The same sites sent three calls for each new phone, each three a match, to one coordinator with four cores. The rate rose from 1,000 to 10,000 alerts
a second in 100 s. All 550,000 were served, with no refusal. At 5,000 a second the slowest took 667 ms from its last event's time, and at 10,000 it took 777 ms and 1.4 cores.
The slowest of all, 1,015 ms, was in the first seconds. The log had one member and no delay, so a real one adds a round trip or two. We counted these alerts, and did not hold them against the reference.
