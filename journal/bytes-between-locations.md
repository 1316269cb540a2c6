# The bytes between locations

## The problem
In a small cluster, most bytes passed between the coordinators, and nearly all of those counted as headers. At the full size, a location's restart [cost 3,125 per 1,000 events](full-size-with-a-line-scheduler.md) for 110 s, of no known kind.

Unless it is said otherwise, a figure is of one run on three shared cores. "Before" is 997db26d, and "after" is 2934ce00.

## Upkeep
    ./insitu rig --cores 1 --members 1 --sites 4 --phones 300000 --history 0 --storm ordinary --seconds 45 --matches 1

The total is the shaper's, in the last 20 s. The parts are worked out from the nodes' counts of messages, and overstate it a little afterwards.

| bytes a second | before | after | floor with these timeouts |
| --- | --- | --- | --- |
| comparing clocks, by TCP | 1,600 | about 0 | 0 |
| the alert log | 1,460 | about 1,100 | 700, and its payload |
| heartbeats | 1,070 | 1,070 | 1,070 |
| all | 4,220 | 2,270 | |

- **Heartbeats carry the time,** in tenths of a second, and still take one byte. Each coordinator had asked each other one for it every second. It now asks only after a heartbeat from ahead, one without a time, or none.
- **A notice announces a commit** (`Followers`). It is a heartbeat that gets no answer, and also stands in for every other heartbeat. An empty entry had done that, with an answer and three fsyncs.
  The price: a leader's newest answer can be 250 ms older, of the 1,350 that its lease lasts. `tools/soak 4 110 9101` found nothing in 444 faults.

We had expected Raft's heartbeats to be the largest part. The clocks' questions had a payload of two bytes, so no report by kind showed them, and simulated coordinators never ask them.

## A location that restarts
The guess of snapshots fits. The leader kept 16 to 32 MB of entries, which is 20 to 40 s of a storm, and then sent its whole store. Each mirror also fetched the missed entries, uncoded, from another location, since its own lead was not fit yet.

| change | alone | its price |
| --- | --- | --- |
| The leader puts its snapshots off for 128 MB while a voter lags (`SnapshotPace`) | 64.7 MB fell to 30.6 | If it restarts meanwhile, it replays up to nine times as much. |
| A mirror that starts waits for its own lead (`VoterChoice`) | 43.7 MB fell to none | It is ready 5 s later if that lead is dead, and up to 30 s if it is being rebuilt. |
| Entries of an earlier term are coded too | uncoded bytes fell from 136 kB to 7, in the rig below | |

The first two rows are of six coordinators, two of which missed 6,000 alerts with 3 kB of random text each. They were ready in 19 s, where it had been 25.
A probe at the full size had the first and the last change. Its voter caught up by coded entries in 14 s, while its two mirrors fetched 34 MB.

    ./insitu rig --cores 1 --members 1 --sites 8 --phones 600000 --storm-at -540 --history 560 --history-speed 8 --seconds 100 --matches 1 --kill 36=active-location

There, the loss of the active location costs 0.6 MB for the mean site, and the bytes are usual again after 40 s. Restated pushes are 41% of what the lines carry, claims 34%, headers 16% and scans 5%.
The storm's peak costs 550 per 1,000 events after that takeover. It had cost 588 without one.

## Pulled events that come again
In that probe one site was cut off. At the storm's peak the active location's links carried about 615 bytes per 1,000 events, without TCP's headers. Blocks were 244 of them, and counted events 79.
An alert or a pending window takes along its key's events that are not committed yet, and an alert that leaves out a site lists them once more. `PulledEventModel` now names such events.

We coded the log of a rig both ways, with blocks as frequent as at the full size. These are kB to one follower:

| | before | after |
| --- | --- | --- |
| blocks, in 38 s of the peak | 173 | 170 |
| blocks, in 20 s with one of the eight sites cut off | 345 | 273 |
| counted events, likewise | 10.2 | 5.4 |

**We had guessed that a third of the peak's blocks were repeats.** With all sites heard, 2% are, in this rig. Slower commits should give more, but the full size was not run again.
Coding and decoding an event take about 0.5 µs more, of 3. Timings varied by as much. That is about 0.03 cores at the leader in a full storm.

That cut tripled the storm's bytes, since it held windows of many keys. One site in 400 holds far fewer.

## Not built
| option | why not |
| --- | --- |
| Log a pulled run of harmless calls as one span | It would save about a tenth of a storm. A later rule with a short window would wait needlessly within the span, or pass over an event. That is what [marks](one-record-of-what-was-sent.md) did. |
| Leave out only their values | About 4%, and every rule with that key would wait for them. |
| Tell the witnesses more slowly | They cost up to 570 bytes a second, but then fewer would outlive a rollback. |
| A tag of 8 bytes on a datagram | It saves 9% of the upkeep, and needs limits on each key's use. |
| Rarer heartbeats | More pauses would be taken for deaths. |
| No notice after an entry without an alert | 180 bytes a second, for which the log would have to know what an entry holds. |

## What is left
Two voters of unreleased builds that disagreed on one link format broke their connection again and again, and the others lost their leader several times meanwhile. Such frames are now logged, but nothing slows the retries.
