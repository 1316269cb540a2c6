# One batch of wordy events kept the alert log electing leaders

A tester (a model) found it.

## How it showed

Three coordinators shared one core. One batch of 200 kB matched 24 rules, which made 576 alerts of 8 kB. Another rule's alerts then came up to 15 s late, through four elections, and in the tester's run not at all for 45 s.

## Cause

All frames between two voters went through one thread's range coder, in order. It spells a long text out letter by letter, at 90 to 100 ns a byte on each side, to save a quarter. Copying takes 9 ns.
Each such thread got 7% of the busy core, so a window of 1 MB took it over a second. Heartbeats, statuses and votes waited behind that, and each election sent the entries again. The coders used 6.9 s of the core for 4.7 MB of alerts.

## Fix

- **Statuses, votes and their answers skip the coder** on both sides, from link format 24 (`FastLane`). They never overtake the greeting that names their log.
- **A heartbeat does too, once entries are 100 ms overdue.** It then names no entry, as the follower would refuse one that it has yet to get. An idle log's heartbeats stay coded, at a byte or two.
- **Large entries that shrink little are copied.** After one of 16 kB or more has kept over 45% of its bytes, the next 15 of that size are not modelled. Only the sender decides that, so 0.8.0 reads them too.

| option | why not |
| --- | --- |
| A second connection for heartbeats. | Each would cost a TCP segment and its acknowledgement, in place of a datagram. |
| Copy whatever has waited for the coder. | A voter that catches up always waits, and its entries shrink tenfold. |
| Copy every entry with long texts. | A text that repeats costs almost nothing in the model. |

With all three, no alert of the other rule was late, the slowest took 1 s, there was no election, and the coders used 0.8 s. That is the same case on the same machine. We did not measure each change by itself.

## Tests

`DistantPeersTest.whatDecidesWhoLeadsOvertakesAnEntryThatIsBeingCoded` blocks the coder on either side. `FastLaneTest` and `EntryModelTest.largeEntriesThatShrinkLittleAreSeldomModelledAndOthersAlways` have the rest. No test forces the leader to choose such a heartbeat.

## Cost

A coded frame grows by two bytes if it begins with the mark. A flood of new long texts takes up to 2.2 times the bytes between locations, and up to 15 other large entries after it go unmodelled too.
