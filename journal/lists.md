# Lists

## The problem

A hot list of 100,000 ranges had to be written as `IN (…)`, which no rule could hold, and each change of it was a new version of a rule. Lists must hold
10 million entries in 100 MB of a member's heap, load with no late alert, and take one changed entry to every site within 2 s for under 1 kB.
Each event must be tested against the version that its site had when it saved the event, also by rules that are put later.

The choices below were made by reasoning and estimates, except where a figure is called measured. No rival was built.

## How an answer reaches the evaluator

| option | why not |
| --- | --- |
| Coordinators look events up, and an event carries its version | Sites must test anyway, to filter. Each owner would keep every version, and read the disk for each pushed event |
| A fourth part of `Event` | It would have to pass through five codecs, the packed keys and the projections |
| **A hidden column of the stream** | chosen: filters, links, projections and evaluators needed no change. Such a column is never dropped, so a stream may have 200 |

For an uncertain operand, one probability in that column would lose its tie to other tests of the same column. A mask over the outcomes would have needed
the outcome's position in every evaluator. So the column holds the possible values that pass, and the test is an ordinary function of the world's value and that column.
The enumeration of worlds looks each world up in the list anew, and agrees with both evaluators.

A site works a hidden column out when it is first read. So a rule without lists pays for no lookup, and the column of a deleted rule costs nothing.

## The first version

Events from before a list's first version use that version. That is the one case in which an answer changes after it may have been sent.

| option | why not |
| --- | --- |
| The rule waits until its lists are filled | A rule with `NOT IN LIST trusted` would be silent for as long as nobody is trusted |
| The site takes its pushes back and rewinds the rule | It needs a watermark that goes back, which coordinators rely on never seeing |
| **The lane gets a new id** | chosen: a restore already does that, and sites and coordinators then begin anew |

A new id for the main rule's lane would make its alerts late. So rules share a lane only if they test the same lists, at the price of a second index and second first claims.
The catalog names the filled lists, so that all sites change over with the same catalog. A site opens the new lane only once it has a first version.

## At a site

| option | heap for 10 million | |
| --- | --- | --- |
| a hash set | about 900 MB | |
| 64-bit hashes | 80 MB for each version | At 10^11 lookups a day, one day in twenty has a wrong answer |
| sorted and front-coded, on the heap | 44 MB for phone numbers (measured on the line), 280 MB for 32 hex digits | |
| **the same on scratch pages, behind a Bloom filter** | 15 MB of filter and 5 MB of index | chosen |

A version is a stack of layers that shares all but its top with the one before. The lists first shared the events' pages. The newest of those stay in the heap, up to a sixteenth of it, so a
long list pushed the events out and took their place. They now have pages of their own.

A site's log has no snapshots, and is trimmed by time. Fetching the lists again after a restart fails during a cut. So the leader writes a merged copy into the log, which also flattens the layers.
A copy for each checkpoint would write 44 MB every ten minutes, so a long list is copied twice in the time for which events are kept.

## In the coordinators' log

A row for each entry would put 10 million writes on the thread that applies alerts. An upload is instead sorted by the coordinator that receives it, and logged in the pieces that sites store, about 5,400 rows.
Edits are rows, indexed by version. That index holds only the last edit of each entry, so it serves a site that is any number of versions behind, and needs no trimming.
Pieces are paced by their round trips (`PieceWindow`), both into the log and toward each site.

## What was measured

[docs/lists.md](../docs/lists.md#costs) has the figures and their method. That run's own timer gave one alert 22 s, across a step of the machine's wall clock that the sites logged too. The alert
log's times show none late, and the benchmark now uses a monotonic clock.

On 32 cores, a site under the main rule alone saved 449,000 to 458,000 events a second before lists (three runs), and 461,000 and 500,000 after (two runs; the third's figure was lost).

The window first shrank with every slow acknowledgement. On three busy cores, one site then still lacked the list after 130 s, at 2,000 events a second. It now shrinks only after a whole window of slow ones.
The next run took 60 s, but had half the traffic, as had an earlier one that took 45 s. So the gain is not shown.

## What failed

- **Coordinators stopped under the first long upload**, in four runs with traffic and in neither of two with little or none. A snapshot's check found that the checkpoint lacked the latest writes, and took that
  for a damaged store. Our first guess was an empty range deletion, which takes a sequence number and leaves no row. It was wrong. With three column families, 232 checkpoints under
  writes showed nothing. With eight, of which six were seldom written, 12 of 223 lacked a few writes when taken just after an automatic flush. [The cause is in RocksDB](checkpoint-lacks-latest-writes.md).
  An upload fills the write buffers just as a snapshot falls due, since both are 16 MB. The checkpoint is now made again.
- **A site stayed on an old version.** A former leader's stale word reached the gateway last, and the new leader dropped the gateway's repeats in silence. The ordeal found it in its sixth seed. A refused update is now answered.
- **A replay could differ from the live members.** It began at a whole list, knew no earlier version, and so took a late repeat of the list's very first edit. A property test found it in 2 of 150 seeds.

## Transfers that held up pulls

In about 150 seeds of the ordeal with lists, on lines of 1 Mbit/s, nine had late alerts, and 900000000112 named a healthy site as unheard. Its diary showed two causes.
Each list had a window of its own, so three lists put three pieces of 65 ms each ahead of a pull. And the gateway did not count pieces among what takes up the line, so it gave that pull up after 220 ms.

| `ListsOnASlowLineTest`: 1.5 MB in | 1 list | 10 lists | 100 lists |
| --- | --- | --- | --- |
| slowest alert, with a window for each list | 0.90 s | 1.14 s | 7.3 s, and 145 of 160 not yet raised |
| with one window for the site | 0.90 s | 0.90 s | 1.00 s |
| and up to 250 ms more patience behind pieces | 0.90 s | 0.90 s | 0.96 s |

With the window alone, the 20 seeds from 900000000100 on kept every promise under `--apart`. The patience is there because two pieces may still be ahead of a pull.
It is capped, since a fast line would otherwise count as busy for seconds, and a deaf site would be named late. We did not stop pieces while a pull is unanswered: in a storm one always is.

## Still open

- After a restore, a list [comes back by itself](lost-list-never-returns.md) only if two sites agree on it, or only one holds it.
- The rows of removed entries stay until the list's next upload.

## A window that stayed shut

In one run of `benchmarks/lists`, 44 MB took 357 s to reach the sites, and the next difference 9 s. That is one piece for each round trip. We infer that a piece was repeated, and that the first one's acknowledgement then gave
`PieceWindow` a fastest time which no true trip could meet. After 16 slow trips of a lone piece, their time now counts as the fastest. The next run took 54 s and 0.7 s, but may have had no repeat. `PieceWindowTest` has the case.
