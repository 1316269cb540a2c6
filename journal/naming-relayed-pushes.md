# Naming the pushes that a standby is fed

## The problem
With a [hot standby](hot-standby.md), a pushed event crossed four links: its site's line, the relay, and the log's blocks to two voters. On 6eafa785,
`rig --cores 2 --members 1 --lose 2=s7 --matches 20` cost 567 to 591 wire bytes per 1,000 events between the locations. The feed was 245 of them, the blocks 200 to 230, and headers 63 to 96.
At the full size the feed was 104 to 133 in a steady storm, and the blocks 120.

## How we measured
We recorded what an active gateway read and what its log applied, with their times, in two runs of the rig. Each feed and coding then ran on the very same records, and what came out at the standby was compared with what had gone in.

| trace | events a second | pushes | claims | limits |
| --- | --- | --- | --- | --- |
| *wide*: the run above, 25 s of its storm | 167,000 | 2,880 | 3,870 | 2,030 |
| *dense*: 8 sites with the load of the full size, 40 s | 41,000 | 450 | 560 | 140 |
| *first claims*: 10 s from the start of the wide run | | 160 | 24,700 | |

The last stands in for sparse traffic, which is mostly first claims. All three are from before sites tightened their claims unasked.

## The feeds
These are kB a second of the feed and the blocks together, without headers. One copy of the blocks is 17.1, 2.6 and 1.5. The first two rows ran on the traces, and the last two are sums of those parts.

| feed | wide | dense | first claims |
| --- | --- | --- | --- |
| 1. a relay, beside the blocks | 75.9 | 10.3 | 63.8 |
| **2. the same, with pushes named** | **53.4** | **6.9** | **60.3** |
| 3. the reports in the log, in place of blocks | 83.4 | 10.2 | 121.6 |
| 4. a relay that stands in for the blocks | 41.7 | 5.1 | 60.8 |

All four ran in the simulator at 65a0a98b, where `-Dinsitu.feed` chooses. **Rows 3 and 4 are trials of their bytes, and keep no promise through a restart.** Row 3 sends the relay to both other locations and logs no blocks.
In row 4 both teams keep the events on their heaps, and the active one logs a site's events when that site is unheard or no standby is warm. Nothing is fsynced or waited for.

    ./insitu recovery --sites 4 --phones 80000 --slowdown 1 --seed 7703 --storm-at 60 --seconds 190 --frauds 20 --cut 130=s1 --kill 160=active-location --down 10

| wire bytes per 1,000 events between locations | 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- |
| calm | 747 | 745 | 932 | 786 |
| storm | 944 | 930 | 894 | 762 |
| the 20 s of a site's cut and return | 1,144 | 1,128 | 1,089 | 1,605 |
| the 10 s after the loss of the location | 6,623 | 6,601 | 6,209 | 8,079 |

Each gateway there has about 16 pushes in a beat, so packets are most of its bytes, and names gain nothing there. No alert was late or wrong in any of the four.

**Row 3 pays twice for every claim,** and real traffic is mostly claims. **Row 4 is a fifth cheaper than row 2 in a storm without faults,** and we still chose row 2:

- Its third copy is only put off. After a takeover the events have one copy until an hour of them has been sent, which is over 400 MB in a storm at the full size. Raft has no such moment.
- A cut-off site's events must reach all owners before any verdict leaves it out. An hour of one site at the full size is about 200,000 events, or 3 s of the log's window for blocks.
- The log refuses an alert that passes over a newer event of a site that it leaves out. A voter without the events can't decide that, and all must decide alike.
- It needs a second durable store, with its own repair after a lost disk.

A variant sends the third voter only entries that are committed already, without their events. That costs its readers no time. But that voter can then lead, or be the source of a snapshot, so it needs the same repair. [We built it later](sparing-the-third-location.md).

## How a push is named
Every coordinator applies the same blocks in the same order. A message names the position of the last block that its sender had, and a push is the count of its site's events that follow it up to there.
Beside that goes only what the log lacks: its lane, its beat, and whether it is an exhibit or a repeat.

- **The sender makes the push again from its name, and compares.** So joins, computed keys and columns that the log distrusts need no thought: what does not come out the same is sent in full.
- **A key that is dear to work out is not named,** such as one by `E164`, since both ends would do that on their control threads.
- **A checksum guards the other end,** whose log may have been restored. A standby that fails it, or lacks the blocks after 200 ms, drops those reports. It then has a hole like any other, and for 5 s after it asks again nothing of that site is named.
- **A name holds no state.** Counting only the events that no earlier message had named would be cheaper, but each lost message and each new gateway would then spoil the next ones.
- A *silence* says that nothing more has come from a site, and the standby notes its log's position when it takes one. A relay that waits could be overtaken by that site's next block. So a silence is dropped if the log has a block of its site that is newer than it.

## When a report goes
A report can be named only after its block's commit, so the standby falls behind, and a promotion has more to read. The age is the mean time from the gateway's reading of a statement to its relay.

| | wide: kB a second | age, ms | dense: kB a second | age, ms |
| --- | --- | --- | --- | --- |
| in full, once a beat | 41.7 | about 230 | 5.12 | about 240 |
| named, once a beat, when its blocks are in (a0402083) | 21.9 | 451 | 1.75 | 332 |
| **named, as soon as its own events are in** (ab769f9f) | 19.8 | 227 | 1.73 | 326 |

The first row's ages follow from when the reports came. We had expected one wait of a commit. But a storm's events are logged all through the beat, since alerts take them along and a full outbox does not wait. So the wait for a whole beat
mostly ran into its limit, and an eighth of the pushes had been logged before the blocks that it looked at. With fewer than 16 pushes in a beat nothing waits, as a further packet would cost what the names save.

## What each further change gains alone

| change | wide, kB a second | dense |
| --- | --- | --- |
| All sites share the feed's odds, unless a report has events in full | 19.8 to 19.3 | 1.73 to 1.69 |
| A limit names its key by the push before it (392aef3d, taken back) | 19.3 to 19.15 | nothing |
| An event's number is foreseen from its site's `Milestones`: one copy of the blocks | 18.8 to 17.1 | 2.79 to 2.60 |
| A counted event that a block has just carried takes its number from there: all counted events | 2.04 to 1.88 | |

We had guessed a kilobyte a second for the second. Switching lanes and blocks of numbers cost nearly what the keys had. The sites' lines use `Milestones` too.

Three changes came from a run at the full size, and have not been run there again:

- Entries of over 60 kB went uncoded, at three times the bytes. At the storm's peak those were bursts of alerts with their events, and 161 bytes per 1,000 events. The limit is now 192 kB.
- A link counts a message from when it is given, so the relay stopped after 1,600 claims in each poll, and a cold start outran it. It now looks once for each burst of 8,192, and goes on with the site at which it stopped. The codec carries 1.1 million claims a second.
- The pieces of a copy kept the link full, and the feed gave way to them. Now they give way to it.

## Results
These are single runs of the rig's command above on eight cores of a crowded machine, with seed 7701, in two spans of 20 s each. The later build also has sites that tighten their claims unasked, which spares limits and a tenth of the pushes.

| wire bytes per 1,000 events | 6eafa785 | 1845dd78 |
| --- | --- | --- |
| the feed | 239, 245 | 85, 73 |
| the blocks | 195, 229 | 168, 187 |
| alerts, counted events and pending windows | 37, 53 | 33, 45 |
| headers | 96, 63 | 97, 75 |
| all between the locations | 567, 591 | 383, 380 |

That build counted the names themselves among the headers, about 10 of them. The simulator did not charge a standby for named pushes at first either.

**We have not shown on real processes that a takeover is as quick as before.** In the first of those runs the location's loss made the slowest alert take 4.1 s, and in the second 8.0 s. But the rig's own sites lagged by 0.7 s in the second,
and many other changes lay between them. In the simulator, a loss at any point of a named push's way leaves its alert on time (`StandbyFeedTest`). The feed takes 3% of a standby's samples on the rig, and its codec 2%.

## What stands in the way
A logged event takes 45 bits in the wide trace. These were its parts before `Milestones`, which took about 4 bits off the number:

| bits | share of the events | time | number | site and key | values and flags |
| --- | --- | --- | --- | --- | --- |
| a fresh push | 54% | 9 | 7 | 14 | 18 |
| a pulled event, after another of its key | 26% | 16 | 11 | 0 | 15 |
| the first pulled event of a key | 6% | 21 | 15 | 12 | 22 |
| an old event as an exhibit, which the log mostly has already | 13% | 20 | 14 | 6 | 25 |

The times and values are as the traffic draws them, and a number is uncertain by 5 bits. So only the last row has much room, about a seventh of the blocks. Naming those needs each key's events of ten minutes at both ends of each link, which is 150 MB at the full size.

With no repeats and numbers at 5 bits, two copies of the blocks would still take about 27 kB a second, and the claims and limits 15. **That floor is 42 kB a second, and we are at 53.** One copy of the blocks would make it 29.
A claim takes 21 bits, nearly all for its key. Only fewer claims and pushes, or row 4, can go lower.
