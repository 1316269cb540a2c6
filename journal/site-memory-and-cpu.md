# A site's memory and processor time

A member must hold 100 minutes of 5,000 events a second in 700 MB and 48 bytes an event on disk, and
restart within 30 s. About 78 minutes are retained, which is 23 million events, so there are some 20
bytes of heap for each. One site must also save 150,000 events a second with a core for each member.

Figures marked *core* come from `benchmarks/run soak`: one leader's core on a simulated clock, with
the traffic of a mean site of 400 and no replication, HTTP or pulls. The others are from real processes.

## Step 1: a trail for every key

The first design (20fd855) kept each key's events in a `Trail`, in a hash map, and each batch in the
bytes that it came in. After 15 minutes it held 557 MB, and was still growing (*core*). Most callees
are seen once and never matter, yet each cost about 200 bytes.

Now every event goes into a `KeyIndex`: chains through plain arrays, five bytes an event, with no keys
in it. Each bucket also sums its events' weights, rounded upward. If the sums that cover a window are
under the allowance, so is the key, and nothing more is done. Otherwise the key gets a trail, which is
filled by following the chain and reading the events again. So a collision costs time and never a
statement. A trail keeps only its last window and its pushed events, and recalls the rest when a pull
or a late event needs them. Tables are sized once and expire whole, so nothing is rehashed.

After the same 15 minutes that held 302 MB (9313c8b), and both had made exactly 78,126 statements.
The price is that keys under the allowance can't be listed. Giving up the allowance must find them by
reading the last window's events (`Audit`), and their number is estimated from a sample of events.

## Step 2: the events themselves

That left 23 bytes an event and 10 for two indexes: 770 MB for 23 million, before any trail. No
encoding would have been enough, so old bytes had to leave the heap. But a second copy of 23 bytes
beside the log would have used up the disk's 48. Both steps were needed:

- A batch is packed into rows of equal size, each field just wide enough for that batch
  (`RowLayout`). A call takes 13.9 bytes of log instead of 22.8, and any one can be read alone.
  The gain rests on keys that are numbers and on short decimals. Other values are stored as before.
- Rows and old index tables are appended to a `Tape`. Its newest pages stay in the heap, and the rest
  go to scratch files that are never synced, and are rebuilt from the log at each start.

The files are read with system calls, not mapped, so the operating system's cache of them is not part
of the resident figure. It is still memory that the member likes to have. Without it, a pull or an
event that reaches back more than a few minutes waits for the disk on the core thread. That case was not
measured. The files have no checksums either, unlike the log.

## Step 3: cache misses

A profile of the *core* showed little arithmetic and much waiting for memory. A third of the time went
to the filter, which walked a caller's window for each new event, nearly always to find that it fit.
A trail now keeps the sum of all that it holds and a copy of its ceiling, and only a key for which
that sum is too high reaches the filter. The statements are the same.

## Step 4: long tasks

- A new rule indexed a whole window in one task, and filtered all its keys in the next. Now each
  member indexes at its own pace, 16,384 events at a time. The leader audits 512 keys a report, and
  opens the lane with the last. A replay uses the same path, and fills no trails.
- At 150,000 events a second a beat has 75,000, and indexing them in one task held up acknowledgements
  for a tenth of a second (reckoned from 1.5 µs an event). A beat is now indexed in the same steps.
- Followers keep their trails filled. Leaving that to the leader would save them work, but a new leader
  would have to recall thousands of trails in its first beat. This was only reasoned, not built.

## Step 5: the compiler

We expected the site's own code to dominate a real member. At 5,000 events a second it does not: the
core thread takes under 2% of a core, of 3 to 8% in all, and Ratis with gRPC takes most of the rest. In
the first minute a member takes 17 to 38%, and the largest part is the JIT compiler. At 100,000 events
a second the compiler took 37% of a core for the first half minute. So a cold member on one core can't take
150,000 a second at once: it saved 124,000 a second and fell 10 s behind. Transparent huge pages made that
135,000 (one run each). The capacity runs below therefore raise the rate over the first minute.

## Results

Each figure is from **one run on a shared machine**, so there is no spread to report.

| goal | measured | how |
| --- | --- | --- |
| heap, flat | 239 MB at minute 80 and 240 MB at minute 100, with 23.9 million events | *core*, traffic generator included |
| 700 MB resident | 611 MB at most, with `-Xmx448m` | real processes, one site, **23 minutes** |
| 48 bytes on disk | about 38: 21.8 of scratch files, and 14.0 of log for 88 minutes instead of 78 | *core*; the log's part is reckoned, without Ratis's framing |
| ready in 30 s | **missed**: 41 s for 23.4 million events, and 19 s for 7 million | real process on one core, files in the system's cache |
| 150,000 a second | p50 3 ms, p99 80 ms, at most 251 ms over 114 s; 54% of a core where batches arrive, 33% at the others | real processes, a core each, one site, after a minute's ramp |
| short tasks | the longest took 56 ms, collections included; 2.6 µs an event | *core*, with no new rule or pull |

No real process ran for 100 minutes, and the read-back check of the 23-minute run was stopped before
it finished. A lone site has a large allowance, so it keeps fewer trails than a site among 400.

Under the same ramp, the first design used 83 to 100% of each member's core, about half of it for the
collector. It had fallen behind, and was stopped before it finished, so it has no latency figure.

The restart is slow because a member is not ready until it has indexed all that it holds, while the
compiler shares its core. Indexing the last window first, and the rest while serving, should fix that.
It was not built. Nor was the opening of a new lane timed at full size.

## A second look at the restart

A member was restarted on a copy of a real site's log, fed at 5,000 events a second. The machine was
shared and often overloaded, so that like runs differ by a third and more.

**A replay left the whole log in the heap.** With 8.6 million events a restarted member held 235 MB after a full
collection, where its peers held 123. After a start, Ratis evicts no segment beyond the last snapshot until it has closed a new one,
and our snapshot marks the log's beginning. `SegmentCache` lifts that limit, by reflection for want of a setting, and the
member then held 122 MB (4002e72). We expected the old code to run out of its 448 MB at full size. With 21 million events and
254 MB of log it did not, in the one run that was made.

**Indexing** took nearly half of the core thread's time in waiting for a bucket. Events are now linked 64 at a time, so that
the misses overlap, and a row's field is read as one word (37a5f90). The variants ran side by side, 18 times each, on
20 minutes of a mean site's events (*core*):

| | ns an event: least, median, most |
| --- | --- |
| before | 703, 857, 1,207 |
| linking 64 at a time | 529, 710, 946 |
| and fields read as words (kept) | 442, 568, 898 |
| and numbers turned into text two digits at a time (dropped) | 473, 632, 960 |

**The whole restart on one core did not get measurably faster, and the goal is still missed.** With 21.0 million
events, from the start of the process until `/ready`, in alternating runs:

| | seconds | most resident |
| --- | --- | --- |
| before (9e6ac33), one core, `-Xmx448m` | 51 | 644 MB |
| before, one core, `-Xmx1g` | 48, 61, 59 | 1,233 MB |
| after, one core, `-Xmx448m` | 55, 55, 56 | 649 MB |
| after, two cores, `-Xmx448m` | 39, 26, 40 | 641 MB |

The later build also has other changes, and in these runs took 17 to 22 s to open its port, against 11 to 13. Its longer
rehearsal is the likely cause, but that was not isolated. The files were in the system's cache throughout.

No single bottleneck is left. Of 55 s, the core thread takes 14 to 19, the compilers 14 to 16 and the collector about 9.
A class archive, huge pages and higher compiler thresholds were tried once each, and none stood out from the noise. Indexing
only the last window before serving remains the way to 30 s on one core. Its price is that a pull or a late event
could have to wait for the rest.

## 110 minutes on real processes

One site of three members, commit 202b153, `-Xmx448m`, 5,000 events a second under the three example rules; one run. No batch was
refused. The figures are the leader's, which were the highest.

| minute | resident | events held | on disk, an event |
| --- | --- | --- | --- |
| 80 | 661 MB | 23.7 million | 32.0 bytes |
| 90 | 652 MB | 23.8 million | 33.4 bytes |
| 100 | 652 MB | 23.8 million | 34.3 bytes |
| 109 | 653 MB | 23.8 million | 33.8 bytes |

A member of that build then took 71 s to restart on an overloaded core, and reached 2 GB resident, which we did not explain.
On copies of the same disks, with all three members starting at once at 7376167 and the files cached, they were ready after 47,
49 and 56 s with one core each, and after 24, 24 and 29 s with two. None passed 665 MB. So the 30 s are met only with two cores.

## Mistakes

- The index let a lane's first events pass under the site's share, assuming that a lane opens with it.
  Another change then let lanes open with no allowance. Each was sound alone. It was found by reading
  the merged code, not by a test (07459be).
- `insitu bench` did not finish in five minutes at 150,000 events a second, so capacity is measured with
  `Flood`, which checks no alerts.

## The first seconds, on a packed machine

At full size the first acknowledgements took up to 14 s. We expected the 30 million first claims to be
the cause, and meant to pace them. They were not: nothing about them changed below.

We reproduced it with `insitu field`: 7 sites of 5,000 events a second with the allowances of 400, and
their 21 members and senders on 10 cores of a busy machine. One run each:

| each on top of the last | acknowledgements in the first 5 s: p50 / p99 / max |
| --- | --- |
| as it was | 4,542 / 8,309 / 10,698 ms, and over 1 s until second 25 |
| members without the optimizing compiler | 507 / 3,153 / 4,285 ms |
| the senders too; metrics first read before the start; one request rehearsed over HTTP | 45 / 299 / 445 ms |
| a hundred requests rehearsed, with filters and reports; on 9 cores | 29 / 187 / 242 ms |

A sender repeats a batch after 500 ms, so a slow start feeds itself. `JitWarmup` used to leave out the
HTTP server, the rules and the link's encoder. Its third row is an accident: the second request never
went, as the first was refused.

Without the optimizing compiler a member took about 0.2 cores there in the steady state, storm included.
We have no figure with it from the same machine. `field up` leaves it out only where a machine has more
nodes than cores.
