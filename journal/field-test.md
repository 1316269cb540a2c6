# Checking a run that fits on no machine

Twenty minutes at full size are 2.4 billion events, and the history checker needs about 600 bytes for
each. The check had to be split, and still cover every alert and every hit.

Three ways were weighed, by reasoning only. Every checker could remake all the traffic and keep its
own keys, but remaking costs a microsecond or two an event, on every machine. The generator can make
one phone's calls alone, so callers could be split without moving anything; but callees can't, and
would need a second mechanism that knows the rules. We chose a plain shuffle: each machine remakes
its own sites from the seed and the receipts, and deals the events by key. It moves the most data,
but it works for any rule, filters nothing out, and ends in the checker that is already tested.

Measured on 12 virtual machines, with 47 million events from 13 sites: 56 bytes moved for each event,
and 31 s on the three 8-core machines, of which 22 were the reference. `ExaminerTest` shows that a
missing alert, a probability off by 1e-8 and a delay of 2.1 s come through the shuffle as violations.

## Counting bytes

An interface's counters can't tell a site's link from replication, and firewall counters need more
than a plain machine has. The kernel's counts for each connection can, but they leave out headers and
the last second of a closed connection. So the report holds one against the other. In the rehearsals
the coordinators' interfaces carried 0.98 to 1.01 times what we counted, in all completed phases that
we looked at.

## What the first long rehearsal found

It ran commit e18269e for 12 minutes at 5,000 events a second a site, with no added delay, on virtual
machines whose speeds vary. No alert was missed, false or repeated, but two promises were broken.

- At 110 s all members stalled at once, each indexing its stored events on the core's thread, as it
  does for a new lane. Acknowledgements took up to 6.5 s, and healthy sites were called unreachable.
- A coordinator was killed in the storm, and 70 alerts were late, the worst at 6.7 s. For 30 s the
  sites sent ten times their bytes, with 827 kB in one link's peak second. Away from that kill, the
  slowest alert took 1.24 s.

There were also 17,690 records, most of them from ten minutes after the storm set in. A storm's calls
are exactly a quarter of a window apart, so a shift that falls by a millisecond puts five in one
window. The stall moved senders to other members, with other estimates; we infer that this was the
cause, and did not confirm it.

We then made the storm's turn 200 ms longer, in 3691764. A reviewer objected that this changed the
workload after a failed run, and it is a quarter of a window again. The runs in `full-size.md` had the
longer turn, so they don't show that those 70 late alerts are mended.
