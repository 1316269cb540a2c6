# Live keys during a load

**This design is not in the product.** c523cb25 has it, on top of 67a6915a. We left it out because saturated owners loaded more slowly with it, one form of it collapsed, and its last form has no clean comparison. "Kept" below means kept in that commit.

Each figure is of one run of the rig on eight virtual cores, beside other work on the machine's other cores. The same traffic took 1.3 to 1.9 of two cores before the kill, so small differences mean nothing.
A throwaway trace noted every step of every alert's key. "All alerts" counts those that a successor proposed over 2.25 s after the start of their last event's beat.

## What the late alerts waited for
[At the full size](full-size-at-the-peak.md), nearly all alerts were late during a load. With 50 sites, each of the rig's cores has as many links as at that size, and 0.67 Mbit/s gives each phone as much of a line.

    insitu rig --sites 50 --bandwidth 0.67 --history-speed 6 --seconds 75 --lose 2=s7 --kill 10=active-location --down 200

| wait | how long | why |
| --- | --- | --- |
| parked without a lookup | up to 38 s | [The ration](rationed-lookups.md) can't tell a storm's matches from its other keys. |
| the mailbox, three times or more | 0.3 to 2.6 s each | A fixed window of snapshots was always under way. Each of its statements also lengthened the shard's turn, which evaluations then filled. |
| a turn, if the known events are no hit | up to 9 s | Keys in doubt were served in order, behind the backlog of the first seconds. |

## The roofline
The storm's peak leaves an owner about a quarter of its core. Its 700 live keys a second need 10,000 restated statements, and the load about 3 million.
The shards' threads get only 36 to 44% of the core, and half of that goes into evaluations. Links, routing and the collector take the rest, and the compiler is busy for 15 s.
So on two cores, the live work alone fills the owners at first. Only an order of work can help there, and no part of the profile is worth more than a tenth.

## Each step, on two cores
A profiler ran, and batches were refused in every run.

| build | planted matches late, of 300 | all alerts late | slowest of the sample | the load |
| --- | --- | --- | --- | --- |
| before | 79 | 36% | 28 s | 47 s |
| every live key is looked up, nothing is rationed, and bulk work keeps a tenth (bd0c1ee3) | 71 | 28% | 11 s | over 65 s |
| instead, live keys pass the ration; no fixed window or long parts; the pace heeds waiting keys (fed6b51d) | 119 | 47% | 23 s | over 65 s |
| and short turns, fresh keys first, and no old ends reopened by a lookup after the replay (02d60782) | 52 | 20% | 16 s | over 65 s |

**We had guessed that lookups were the whole trouble.** With them alone, alerts just waited for their evaluations instead, for up to 22 s. Many of a storm's matches have an event under a ceiling, so they are no known hits.
The three changes of the last row were not measured one by one.

## With time to spare
The same, with `--members 1 --cores 3 --phones 2500000 --seconds 60` and no profiler. At the full size the shards used under half of the cores, so this may be the nearer case.

| build | planted matches late, of 240 | all alerts late | slowest of the sample | the load | processor time | bytes per 1,000 events |
| --- | --- | --- | --- | --- | --- | --- |
| before | 19 | 173 of 851 | 14.1 s | 29.0 s | 121 s | 3,579 |
| the last row above, with sites in turns and rounds 150 ms apart (5446c37d) | 6 | 21 of 850 | 4.9 s | 27.8 s | 106 s | 3,534 |
| 2dcaed9b, on a rig that was over a minute behind before the kill, and caught up with twice the pushes | 83 | 389 of 971 | 21 s | over 50 s | 152 s | 4,618 |

## With none
55757677 ran with 400 sites on two cores, on a rig that was two minutes behind at the kill. **It collapsed:** 174 of 280 planted matches had no alert by the end.
Live lookups kept the mailboxes 2 s long, and the short turns left 15 evaluations a second. So hits and weighing lengthen a turn again, and one late lookup puts a shard's live keys on the ration for 20 s (2dcaed9b). We did not play that overload again.

    insitu rig --seconds 70 --lose 2=s7 --kill 10=active-location --down 200

| build | planted matches late, of 280 | their median, and the slowest | the load | healthy sites named | bytes per 1,000 events |
| --- | --- | --- | --- | --- | --- |
| before, on a rig that was two minutes behind at the kill | 217, of which 10 never came | 4.2 s, 51 s | over 60 s | 11 | 7,440 |
| 55757677, as far behind, with `--history-speed 5` | 280, of which 174 never came | 19 s, 68 s | over 60 s | 54 | 10,214 |
| 2dcaed9b, not behind at the kill | 83 | 1.3 s, 56 s | 52 s | 10 | 9,843 |

So the first and the last row do not compare. The rig called all of these runs too busy but that of 02d60782.

## Bytes, and small savings
| change | gain | |
| --- | --- | --- |
| Pages of 32 kB for a snapshot's claims | The claims fell from 772 to 710 bytes per 1,000 events, in the runs on three cores. The live lookups' lists took that back. | kept |
| A push's numbers as distances from the push before (6312137d) | under 2% of a load | removed |
| No metering in the decoder, and fewer walks of a key's events (7b3a7fcb) | none that the profiles showed | removed |
| A window twice as large (7b3a7fcb) | not run, since the owners were never idle | removed with the window |

## What is left
- **Nothing here has run at the full size.** There, 16,000 live keys a second should take a fifth of each line toward its site. Short parts use half of a line where long ones used three quarters, so the busiest site may take longer.
- An owner without time to spare loads more slowly than before, and sent 37% more bytes in the run of 02d60782.
- The first seconds are late in any case, while the replay, the first lookups and the compiler all want the cores.
- In `RationedLookupsTest`, the matches are now on time with owners that are 12, 16 and 20 times slower than real ones. Before, they were late at 16. At 25, the live lookups alone take about all of the owner's time.
