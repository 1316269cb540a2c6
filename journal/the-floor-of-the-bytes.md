# How near the wire bytes are to their floor

## The problem
At the full size, 1,000 events cost 85 wire bytes when calm, 263 in a steady storm and 455 at its peak. The targets were 65, 220 and 400.
A large carrier cost about 2,300, against 1,000. And under 24 rules, coding first claims took more of a gateway's time than anything but the shards.

**No coding reaches those targets.** The changes below take 1 to 3% off a storm's payload, nothing off a calm day's, a third off a claim's processor time, and a quarter off the lines' headers after a stall.

## How we measured
We recorded every message and log entry of some runs, and coded them again in both link formats. A sample of the coder's bytes was charged to the line of code that had written it.

| trace | command |
| --- | --- |
| *mixed*, on which we tuned | `recovery --sites 12 --coordinators 3 --seconds 660 --storm-at 20 --unchecked --slowdown 1 --frauds 9 --rtt 80 --seed 101` |
| *waves*, *calm* | the same with `--storm waves --seed 102`, and `--storm ordinary --seconds 690 --seed 103` |
| *new* | the same as *mixed*, with `--coordinators 9 --seed 4471`, made after the last change |
| *carrier* | `rig --cores 1 --members 1 --sites 200 --carrier --phones 60000000 --history 0 --storm ordinary --late 3000 --seed 103` |
| *24 rules* | the same with 40 sites, 12 million phones, seed 104, and 21 rules of `rulebooks` |

Each site has the load that it has at the full size. But a number among 900,000 takes five bits less than one among 30 million.

## The floors
These are bits in *mixed*, before the changes.

| part | took | floor | how the floor is counted |
| --- | --- | --- | --- |
| a first claim, 27 in a beat, on its line and in the feed alike | 17.2 | 16.5 | a sorted set of n among U takes log₂(U/n) + 1.44 for each |
| a fresh push: its time in the beat | 9.0 | 9.0 | one of 500 ms |
| its number | 6.4 | 5.4 | the unseen events between it and its neighbours are a Poisson count |
| its duration and chance, at a site that is new to the key | 21 | about 20 | finer contexts found no more |
| a pulled harmless call: time, number, values | 13.4, 7.0, 11 | 13, 4.3, 11 | as the calls are drawn |
| a logged event in the steady storm | 46 | about 43 | the same, with its key as one of those due at a neighbouring site |

So the payload is within a tenth of its floor, and each claim and push must cross two links. Scaled to the full size, in bytes per 1,000 events:

| | calm | steady | peak | carrier |
| --- | --- | --- | --- | --- |
| payload, as measured there | 54 | about 205 | about 355 | 620 for its claims alone, at best |
| the beats' datagrams, 44 bytes each | 18 | 18 | 18 | 251 |
| two datagrams for each message of pulls, at the traces' rates | 2 | 11 | 39 | 251 for each round a second that goes to all sites |
| TCP's least between locations | 1 | 5 | 10 | |
| these together | 75 | 239 | 422 | |
| the target | 65 | 220 | 400 | 1,000 |

The rest is the log's appends, answers and notices, heartbeats, keepalives and notes to the sites' members, at one to five bytes each.
**Only fewer claims, pushes and rounds of pulls can go much lower.** A carrier's beats and claims leave room for half a round a second, and by its headers it had two to four.

## What each change gains alone
Runs, milestones and pulls touch different records, so one pass shows each. All four need link format 25.

| change | before | after |
| --- | --- | --- |
| **Runs of claims** (`ClaimRunModel`): ns for a statement of *24 rules*, to decode it and to code it for the feed | 1,001 to 1,176; 1,066 to 1,179 | 722 to 765; 590 to 667 |
| a claim's bits there, on the line and in the feed | 23.8; 23.7 | 23.8; 23.6 |
| **Dense milestones:** bytes a second of *mixed* on the lines, steady and at the peak. About 5 and 20 of the gain are the pulls'. | 5,835; 9,799 | 5,725; 9,477 |
| in the log | 3,400; 8,049 | 3,388; 7,858 |
| **A pull is coded by its rule's last** (`PullModel`): bits in *carrier*, *24 rules* and *mixed* | 17.5, 24.1, 32.0 | 11.5, 20.0, 28.7 |
| **A late datagram is no loss** (`Signal.Found`): the lines' headers per 1,000 events after a stall, in three runs each | 716, 642, 786 | 508, 491, 538 |

**Runs.** A claim took some 35 yes-or-no decisions, on odds that are cold in the cache when a gateway has hundreds of links. Claims that differ only in their keys now have their fields once, and take about twelve.
The times are of three runs side by side on a busy machine, each the best of four rounds on one thread, with the trace played on 320 links in turn. They include some shortcuts that need no format. The feed of a storm grows by 0.6%, for the runs' lengths.

**Milestones** were a second apart. The newest 128 pushes now all count, and older ones 72 ms apart. That takes up to 128 kB for each site at each end of its line and of the log's links, so 52 MB at 400 sites.
At 160 ms apart the log's peak was 7,908, and with every push kept 7,780. Where several senders mix the times up, the gain is nothing (`DenseMilestonesTest`).
That test also showed that one event in 500 which is dated ahead cost all others six bits. A line now goes by the beat that saved it. The log does not know that beat, so there such events cost more than before: 1.4 bits, by the same test without the beat.

**Late datagrams.** A link keeps to TCP for a minute after a loss, at three times the headers. A stall looks the same, but its datagram still comes, and the receiver now says so.
The runs are `rig --cores 1 --members 1 --sites 100 --carrier --phones 30000000 --history 0 --storm ordinary --matches 1`, with seeds 211 to 213, in turn with a build that ignores the signal. Twenty busy loops shared its five cores for 8 s, and the figures are from 12 to 32 s after that.
When only the sites were starved (`benchmarks/starved-sites`), one pair of runs showed no gain. So the rig's own network may cause many of these, and the gain on real machines is not known.

Two more changes need no format, and were not measured alone:

- The feed is flushed once for each burst, and not for each message of 512 statements. By our sum that saves one or two bytes per 1,000 events.
- A gateway packed each report at once, and unpacked it for the relay, whenever its history was large. Now only a backlog does that.

| payload, bytes a second: lines, feed, log | format 24 | format 25 |
| --- | --- | --- |
| *calm* | 1,364, 1,299, 250 | 1,358, 1,299, 250 |
| *waves*, steady | 5,009, 1,589, 3,176 | 4,933, 1,593, 3,157 |
| *waves*, its peak | 7,771, 1,614, 5,738 | 7,596, 1,620, 5,681 |
| *new*, steady | 5,834, 1,659, 3,582 | 5,724, 1,670, 3,530 |
| *new*, its peak | 9,968, 1,737, 8,505 | 9,647, 1,744, 8,268 |

## What failed, and what we did not build
We had expected a tenth from better contexts. Gains that are not called measured are our sums, per 1,000 events at the full size.

| option | outcome |
| --- | --- |
| Learn a chance by finer sizes of the duration before it | Measured, with one to eight sizes for each doubling: 0.1% on the lines and 0.9% in the log of *mixed*, and a loss on the lines of *waves*. Taken back. |
| Code a claim in the feed by its key's earlier site | The largest that is left: 8 bytes. In *calm*, 98% of the late claims are of keys that are known elsewhere, and naming that site takes 1.7 bits and saves 8.6. But both ends would index 60 million claims, a new link would know none, and the neighbouring site is mostly another gateway's. |
| Feed the claims of a minute together | 8 bytes. The standby would be a minute behind. |
| Leave the number out of a push that is no exhibit | 14 bytes, and 39 at the peak. But [it identifies the event](events-known-by-their-numbers.md) in pushes, blocks and references. |
| No exhibit with a key's first heavy event in a storm | 6 bytes. A match that needs no pull would then wait a round trip for its evidence. |
| Use that the storm's callers end in 0, and that their callees follow from them | 9 bytes, and true only of our generator. |
| A tag of 64 bits on a datagram | 2 to 4 bytes, and 100 at a carrier. It weakens the links, and Java's GCM has none. |
| Find a datagram's key by its address, and send one byte of its number | Half of that. A changed address would lose datagrams. |
| Hold the log's notices and the spared voter's appends for 15 ms | 4 bytes at the peak. Two locations' readers would get their alerts later. |
| Let the answer to a pull ride on the next beat | Half of a carrier's rounds, and up to 500 ms. |
| A shorter first pause after a real loss | It would put more beats on a path that loses some. |
