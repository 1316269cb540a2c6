# Cluster time through restarts

Later changes: [a guess no longer moves a site's log](fast-wall-clock.md), and [one member no longer moves the time](false-time-from-a-member.md).

## The problem

Cluster time lived only in running processes. [The independent check](independent-check.md) showed twice
what that costs. A site that restarted while cut off fell back on its wall clocks, less a safety margin of
15 s, and saved 1,669 batches out of bounds. When every machine restarted, the coordinators founded a new
time from wall clocks that had been set 9 s ahead.

## What a node remembers

Each node now keeps one line in the file `clock` of its data folder: a reading of cluster time, beside
the machine's monotonic clock, the name of its boot, and its wall clock. It is written once a minute, and within a quarter of a
second when one of those clocks has moved against the others. At a start it gives one of three kinds of recollection.

| kind | when | how right |
| --- | --- | --- |
| by the monotonic clock | the same boot, no suspension, and under an hour old | exact, whatever the wall clock did |
| by the wall clock | otherwise | right unless the wall clock was set while the node was down |
| the bare wall clock | no memory, a damaged one, or a wall clock that now reads earlier than it did then | a guess, but never before the memory |

Any node that has cluster time outranks all three. A site's member waits 3 s for one, and then takes the
median of the best kind among its peers. If that is by the wall clock and no second machine agrees within 250 ms,
the site still saves 15 s behind, because being ahead would hold up its alerts after the cut. A guess of that
kind is never written down, or the next restart would take it for exact.

A lead proposes the median of the best kind among all that it has heard, sites included. A node whose own
recollection is of a better kind doesn't take the proposal, and the lead changes it on hearing that node.

## Options that were only reasoned about

- **The log's last `saved_at` alone** is a lower bound, and says nothing of how long the site was down. It
  already keeps `saved_at` from running backwards.
- **The wall clock's offset alone** fails in just the case that the check made: a clock set before a restart.
- **The uptime as the monotonic clock** counts suspensions, but some containers are shown an uptime of their
  own under the host's boot. So the uptime only detects suspensions. That matters more than it did: a restart used
  to cure a cluster whose machines had all slept, and now it would remember the lost hours.
- **Passing on the median** instead of each node's own recollection would let one wrong disk vote twice.

Senders' clocks were estimated against cluster time, so a step forward looked like a delayed request for
4 s. They are now estimated against the monotonic clock, and follow a step at once.

## What was tested

`ClusterClockTest` has eleven cases on six simulated clocks. `ClusterTimeTest` kills a cluster of real
processes, and starts the site alone with wall clocks 8 to 12 s ahead. No machine was really rebooted or
suspended, and the independent check was not run again for this.

In the ordeal a kill is now a restart in the same boot. A power loss is a reboot with the wall clock set
meanwhile, so memory is no help there. Of 500 seeds, 10 had a late alert before this change and 9 after,
with other changes between, and none broke another promise.

A first version let a clock that was not yet set read its recollection instead of the wall clock. That moved the
instants at which a restarted member polls, and seed 7, which is among the tests, then had two alerts after 2.3 and 2.6 s:
the judge was killed, and a site lost power 0.6 s later. The change was not needed and was taken back, so the seed
passes as it did. The weakness that it met is still there, and is listed in `docs/faults.md`.

## What is left

If most wall clocks are set while their machines are off and no other node is in reach, nothing can
know. If they are set alike, they are believed, and a site that is thereby ahead holds up its own alerts by as
much, once, when the cut ends. A disk that is moved to another machine brings the old machine's error,
and is outvoted. An old copy of a disk, from the same boot and hour but an earlier founding of time, outranks
members that rebooted. Many machines keep only whole seconds while off, so a cut-off site without a time
server of its own will often fall back on the 15 s.

## Noise is left alone

Every ten minutes, and at each takeover, a node read cluster time again and took the reading. That moved its clock by a
millisecond or two, and with it every sender's shift. A storm's calls are exactly a quarter of a window apart, so one
millisecond puts five of them in a window, and makes a true hit of a near one. In a rehearsal at 50 sites, 71% of the storm's
phones that called in those seconds were alerted, 890 a second. We infer that this was the cause, since the rate fell to a
seventh at the next takeover.

A correction of 15 ms or less is no longer made (17b8481), as a reading is not that exact anyway. This changes which
windows are hits in that workload, and so makes it lighter. The next rehearsal still had 410 alerts a second; its storm began
30 s after the start, when senders' estimates may not have settled.

## Saves can change their order

On two busy cores, sites' clocks differed by up to 135 ms. An event that was acknowledged first can then have the later
`saved_at`, and fall after the `as_of` of an alert whose window holds it. The alert is exact as of its time, but lower than the
reference's on all events, and no revision follows. `RuleReplacement` failed once that way, we infer; a loop of it showed the
case once in 31,292 alerts. The test had taken the order of acknowledgements for that of `saved_at`. It now holds such an alert to
its `as_of`, and a reviewer had three holes in that closed. To hold alerts back for the clocks' error would cost many of them a beat.

A second review found that the test still looked only at each match's last record, and only after the cut. With a bug planted
that made every rule wait for all sites, it passed. It now wants an alert of the new version during the cut, holds every
record to its own `as_of` and `unheard`, and wants revisions of the one rule and none of the other. That bug now fails it, as do
ignoring `WAIT FOR ALL SITES` and never revising. It still lets an alert name a healthy site as unheard, if a revision makes up for it,
since a slow machine does that without any bug.
