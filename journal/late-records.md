# Records that come hours late

## The problem

Roaming records may come four hours late. After an outage of three hours, two thirds of a backlog were refused, and a planted fraud got no alert and no gap. A site that was cut off for over an hour lost its matches too.

The goals, at 5,000 events a second and `LATE UP TO 6 HOURS`: at most twice the heap, a restart within 30 s, a backlog worked off at ten times the usual rate while live alerts stay on time,
and at most a tenth more bytes for events that are 5 to 20 s late. [The architecture](../docs/architecture.md#late-streams) has the design, and [the sizing guide](../docs/sizing.md#late-records) its cost.

All figures here are from single runs, most of them on a machine that was very busy.

## Where the old events lie

Measured with `benchmarks/run soak --late 6`. Without a lateness an event takes 1.0 to 1.3 µs of the core, and the heap is 199 MB.

| option | an event | verdict |
| --- | --- | --- |
| Trim the log later | 1.1 to 1.5 µs | Six hours are 115 million events: 332 MB of heap, and 25 s to replay them. That just fits, and is the least code. But all streams share the log, so each would pay for the latest. With `UNIQUE` the replay would take about 100 s, and two days are out of reach. |
| Make each rule a [long rule](windows-of-days.md) | 54 µs | Every live event read its key's window and history from the disk. This was before long lanes had [weights](many-long-rules.md). |
| One archive for a lane's short rules, which gets an event only as the log drops it. Histories on disk | 5.3 µs, and 2.5 with a Bloom filter | A backlog thrashed on the reads of histories. |
| The same with histories in the heap. **Chosen** | 1.5 µs while the log has everything, then 8 to 10 | A live event meets what it always met. |

A second, durable `EventStore` was set aside by reasoning. It would write each event once and in order, but would need its own copying, its own versions of lists, and an index that each member builds again at a start. The archives have all that.

## A backlog

The first version never finished a backlog's first half hour. The index chains a key's blocks from the newest back, so each old event walked through all live blocks and all of the backlog before it, and then asked the archive for what lay between.
Now overdue events have an index of their own (`SplitIndex`), in which they are in order again. A backlog's event then costs 3 to 6 µs, and about 10 while its windows still reach into the archive.

## Ids

An id stays in the log's index for as long as its event does. Then it moves to the archives' store, with a digest of its row in place of the row. Nearly every id that a proposer looks up is new, so each span of ids has a filter, and the filters are mapped outside the heap.
RocksDB's own Bloom filters were not tried. They would cost a native call for each row, and the simulator's store has none.

Members hand their ids over at their own pace, so they could disagree about them. Hence only the proposer reads old ids, and the members' check at apply sees only the log.

## A change on a running stream

One number for a stream does not do. After a raise, windows that have expired would count again with half of their events, and after a lowering, windows that were promised would expire with no gap.
So a lateness belongs to an event's time, in eras, and the oldest time that counts never goes back. No node has to tell another how much it holds.
At first a raise also covered the hour before it, if all sites had just been heard. But a site that was cut off in that very moment let those events expire, and later matches with them were missed under an earlier gap.
Doing that soundly needs a second command, once every site has confirmed the raise.

A site owes one debt for all its streams. Instead of a debt for each, every time in it is moved as if its stream had the usual hour. That left the reports and the tracking of gaps as they were.
The price is that a site's gap names no stream, and reaches back by the greatest lateness.

## A gap that was not due

A scan tells the coordinators how old the site's unsettled events are. For those that had left its log, a site assumed the worst, which had been exact enough while they left only after they had expired.
With a lateness, any scan of a site that had been unsettled for 67 minutes wrote a gap, though every match was alerted. The acceptance cases found it, since each leap of their clock causes a scan. Now the site remembers the oldest time for each minute and stream (`ExpiredAges`), beside its archives.

A second needless gap came only now and then, after a cut of three hours on real processes. We first suspected the leaping clocks and those ages, and both were innocent. A trace of every debt showed some that were five hours older than the rest, all from the first second.
A report without events says that nothing is older than its beat, dated by the site's lanes. A site that had not yet heard of any lane dated that as if the lateness were an hour. If a site was cut off within the next two minutes, that became its debt.
Now a site without lanes goes by its streams, and one without streams, which can have no event, by the greatest lateness. `LateRecordsTest` cuts a site off at the start.

We took that for the whole cause, but the gap came again, once in eight runs. When a site changes its leader, its gateway greets the owners with an empty stretch of its own, and that too said that events may be as old as its beat.
The owner now dates a stretch without reports as the site would. In random simulated cuts with changes of leaders, over a third had such a debt before, and none of 60 has now.

## Whole events

At first only the lanes' archives outlived the log. Pages of events then ended after 67 minutes, and evidence showed `null` for a column that was added later, or that no rule read in a stream of over 32. The checker had been taught to accept that.

| option | verdict |
| --- | --- |
| Archive all columns | A row is stored twice for each lane, and a new column would begin a new archive. Pages would still lack the events without a key, and streams without a rule. |
| Copy each batch as it expires | It needs no state, but half a minute of events expire in one task, and one piece of evidence would read a batch of up to 4 MB. |
| Pieces of up to 128 events, handed over between the beats (`OldEvents`). **Chosen** | One write for a piece, and one range deletion for ten minutes. No verdict reads them, so members need not agree on them, and stored logs replay as before. |

A call record of six columns takes 0.6 to 0.8 µs of the core and 40 bytes, beside the archive's 8 to 10 µs. That is from four passes over two million, into a store in the heap, on a busy machine.
Only exhibits and investigations read a piece, and only if the archive lacks a column. The checker's excuse is gone, and the ordeal now reads the events back after runs of any length.

## Bytes

`simulate` with mixed traffic at 60 sites, 10,000 phones and 1,191,719 events in 30 minutes:

| stream | events | bytes of records | bytes of upkeep |
| --- | --- | --- | --- |
| usual | on time | 337,481 | 19,041,595 |
| `LATE UP TO 6 HOURS` | on time | 337,828 | 19,063,961 |
| `LATE UP TO 6 HOURS` | 5 to 20 s late | 382,659 | 19,219,527 |

That is 1% more in all, but **13% more in records, which misses the goal** where records outweigh upkeep. There are as many records as before. They are longer, because a time that lies near the beat is cheaper to code: claims by 25%, marks and feeds by 13%, pushes by 10%.

## How it was checked

`LateRecordsTest`, `OldIdsTest` and `EachIdOnceTest` cover the site and the cluster. The ordeal's seeds from 4,000,000,000,000 draw streams of 60 to 150 minutes, change them, and add all other faults.
A seed takes several minutes, so some ran on a build whose hour was cut to eight minutes.

## What is left

- About a dozen of those seeds have run, on several builds, and not the thousand that were asked for. None gave a wrong alert or missed one. Several had late alerts, mostly for a costly key.
- The archive puts and deletes two rows for each event and lane, and RocksDB stalled at times under a backlog. That is [the long rules' obstacle](many-long-rules.md#what-stands-in-the-way) too.
- During a backlog the second index fills its budget, and the heap is 2.4 to 3 times the usual, which misses the goal.
- The chosen design has not been soaked for a whole six hours, so the cost of expiry is an estimate, and no real member was restarted with six hours on its disk.
