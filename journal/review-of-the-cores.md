# A hostile review of the cores

The coordinator, the terms and the site's filter were read against the promises and
[the proof](../docs/proof.md), looking for what the usual traffic and the ordeals never bring about.
Each suspicion was then tried. Everything below is simulated unless it says otherwise. Times of one
step are wall times of 20 simulated milliseconds, on four cores of a busy machine, so only their
order of magnitude counts. They matter because the simulator does not charge for computing: a core
that would stall for half a minute still passes every deadline there.

A throwaway fuzzer played about 1,200 runs without faults through the history checker, with 1 to 25
sites, up to 18 rules, `WITHIN` from 1 ms to 24 hours, thresholds from 10⁻⁹ to 1, `QUIET` up to 100
hours, `AT SITES` naming no real site, empty and 300-byte keys, the largest `INT`, up to 90% late
events, and questions about keys that can't exist. It found no exception and no false, double or
missed alert. It did find late ones.

## Found and fixed

**Late events under `QUIET` were pulled one window for each round trip.** A hearing stops at its
first doubt, and pulled one window's worth. Of 50 matches sent up to an hour late in one batch, 19
were alerted within 2 s, and the fuzzer saw one alert take 9 s. Now, once a pull has only led to the
next doubt, the following pull covers all up to the present. The first fix widened only pulls
that were shorter than that, and so missed a 24-hour rule whose pulls were cut short by earlier
alerts.

**A hole in step 4 of the proof.** When an allowance rose, keys were reopened from its *last* step.
A site that is first heard through a snapshot may have had an allowance and given it up. The windows
before that had been ruled out without the site, and were never looked at again. They are now
reopened from the first instant of the rise. Found by reading, and shown by `BoardTest`; it was not
played out to a missed alert.

**One key could stall a coordinator.** The limit on a pass was checked only between keys, and each
hit cost several looks at its whole window. Without `QUIET`, a batch of 10,000 hits on one key took
one step of 33 s, and 20,000 at 500 a second did not finish in a minute. A real team would have been
replaced by one that stalls on the same key. Now a hearing ends its turn after 30,000 events and
goes to the back of the queue, and a crowded window is first tried by its last 32, 128, … events,
which is sound because more events never lower a probability. The longest steps are 0.5 s and 0.1 s.
Such an alert takes its evidence from those last events.

**One key could stall a site.** Three loops of the filter walked a whole window for each event: to
find the heaviest, to count the pushed, and to mark one among equal times. A batch of 50,000 events
of one key at one instant took a step of 12 s, and now takes 1 s.

**`WAIT FOR ALL SITES` could hold a match without listing it.** Nothing was pulled while a site was
away, and only known windows are listed. So a match of claimed events was missing from
`/v1/pending`. The first held hit is now pulled.

**Bulky evidence could block the alert log.** An entry held up to 1,024 alerts whatever their size.
With texts of 1 KB that is 8 MB, twice what the log takes, and it would be proposed again as it was.
Entries now end at 1 MB. Shown by a unit test.

**Two changes of one rule could cross.** If the later entry named the earlier instant, two versions
answered for the windows in between. Shown by a unit test.

**Each lane kept all its predecessors in memory,** boards included. Only reasoned.

**`simulate` would never reach the first event of a trace in epoch milliseconds.** It now refuses it.

## Where `adaptive` costs more than `central`

Record bytes of whole short runs, so the cost of learning is included.

| traffic | adaptive | central | why |
| --- | --- | --- | --- |
| 300 keys at 12 sites, every event up to an hour late | 443 KB | 229 KB | 25,000 pulls, for 30,000 events that were nearly all pushed. A site that turns to pushing keeps its past allowance and its claims, so old windows still have ceilings to pull down. |
| one number, a need of 50,000 callers, 12 sites | 1,355 KB | 710 KB | While the large answers cross their lines the sites look overdue, and much is sent by a detour of two hops. At `7176ad2` it was 875 KB. |
| one key that stays just under a need of 5,000 | 424 KB | 302 KB | Every event must move in the end. A tenth also went to the standby, which does not explain all of the difference. |

Keys that never recur, a need of 1, and a window of 1 s were within 5% of `central`.

## Known and left

- The first doubt about a window of 50,000 events takes one step of 1 to 2 s, under every plan. A
  search looks at the window a hundred times or so, and can't be interrupted.
- The ledger keeps every record and every alert's end in memory for good.
- A new rule sees only the events that the sites still hold, so one with a longer `WITHIN` than any
  before it judges its first windows on a part of their events. Reasoned.
- Revisions are worked through without a limit on effort when a site returns. Reasoned.
- A single alert whose evidence passes 4 MB, which takes many uncertain text columns at their
  limits, would never enter the log. Reasoned.
- Coordinators that were configured with different streams would fail on applying the same rule.
  Reasoned.
- In 32 ordeals with short windows and mostly late events, one had six late alerts, the first after
  2.2 s. Two short cuts overlapped while it needed two pulls in a row.

## A second review

What landed between `202b153` and `5eccb74` was read once more: the datagrams, attendance, roles and
hearsay, the feeds, the clock, the faster convolution and index, and the changes to tests. All is
reasoned unless it names a test. No way was found to lose an event, or to a false or double alert.

### Fixed

**Datagrams that stopped getting through went unnoticed.** A hole showed only by a later message, and
between leads those are datagrams too. If UDP failed in mid-run while TCP worked, each lead would hear
nobody and stand down, until some other message happened to take the stream; the lease is 45 s. And a
cut between leads ended no connection, so its stale pulses all arrived afterward. `DatagramsTest`
showed the link's part: a last lost beat had not arrived after 30 s. Now a receiver that has had
datagrams, and then nothing for 1.5 s, asks over TCP for the next message. On a calm local cluster
of two sites, watched for 25 s, no link fell back on TCP for that.

**No fuzz test reached the signals.** `SignalFuzzTest` now does, and `DatagramsTest` sends a stranger's
packets. Neither found anything, nor did a search of 590,000 inputs.

**The checker took a backfill for a coordinator's failure** when it accepted a gap in place of a
revision. `CheckerTest` now refuses that, and a gap for the wrong site or span.

### The changed tests

A gap stands for a revision only if a site whose events the alert counted was away until the window
expired, a coordinator failed meanwhile, and the gap names that site and covers the window's end. The
promises would allow it even without the failure: such a window gets no verdict until the site
returns, and by then it is owed a gap. So this exception is no looser than they are. The checker still
asks less than they do in two ways. It demands a revision only once all of an alert's unheard sites are
back, and it counts an event as known only if the same rule's evidence has shown it.

The commits that shortened the tests changed no fault, seed, workload, limit or assertion. Two things
are tested less. The nodes of the `cli` tests run with the serial collector, and not the one that is
shipped. `ConnectorsTest` no longer restarts every node before its load, which was only its way to
configure them.

### Left

- If UDP fails at once, the 1.5 s are long enough for other teams to take over needlessly, and alerts
  may be late. With a beat above 1.5 s, every beat is asked about, which costs what datagrams save.
- A stranger can guess a seal's id, and each such packet costs the links' thread one failed
  decryption. Nothing limits their rate ([measured since](datagram-beats.md#under-a-flood-of-forgeries)).
  Replaying a captured datagram can renew a lease, but delivers
  nothing twice.
- `SegmentCache` raises Ratis's limit just after the start. If the log were truncated into a closed
  segment in between, the limit would be too high until the log has grown past it. By Ratis's
  source that loses nothing and gives no wrong entry: a write holds its own copy, and a read from disk
  must match in term and index. At worst a read finds its segment's file not yet there, and throws.
- `Roles.poll` both takes a role and builds
  three kinds of pulse, in which `fit` and `contactMs` change their meaning. It would read better split.
