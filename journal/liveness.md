# One source of truth on who is alive

## The problem

At 1ecc7e8 the running system had 165 named time constants, several failure detectors and several ways to guess that a node had been paused. Each had been a fair
answer to one incident. They disagreed with each other, and their timers ran one after another: a silent site cost 0.75 s, and a takeover then began the wait anew.

## What we built

`LivenessTracker` alone writes the `ClusterView`. Its timeouts come from three constants, and run on one kind of clock, the `PauseMonitor`.
[timing.md](../docs/timing.md) derives the 2 s from them.

The largest change is to ask and not to wait. The old gateway could not tell a silent site from a fault near itself, so it waited long, and longer if
several sites were silent. Now an overdue site is probed from every location at once. Each member answers on its link thread, and says whether it is
following, busy or working. So a cut site is given up after one round trip, a site that is electing gets the time for that, and a coordinator that is cut off
finds no majority against anybody.

| option | why not |
| --- | --- |
| One deadline, counted from the event's `saved_at` | It bounds the wait, but a successor that starts late would name working sites without having asked them. That trades a late answer for a wrong one. |
| A phi accrual detector | It needs frequent heartbeats to learn from, and every byte of a site's heartbeat is paid 400 times. We kept the idea in `ResponseTimeout`, which learns from the reports. |
| A shorter beat | It buys time in the rare second with two faults, and costs bytes all day. |

None of these was built.

## What the ordeal found

The first 2,400 seeds on the new coordinator had 4 with a late alert, but 24 with a wrong `unheard` or gap. So we had made it faster and less truthful. The causes were these.

- **A resumed coordinator acted on what it had believed before its pause.** It now joins anew, like one that has just started.
- **Two locations took over at once after a power loss,** and each found the sites silent, as they reported to the other. A member that has just become fit now listens for a round trip first.
- **A large message on a slow line looked like silence.** A site now announces it, and restates in small parts.
- **Restatements that came out of place counted as signs of life,** so a gateway never subscribed again.
- **A near standby's copy was ahead of its place in the reports,** and counted an event twice. A shard that is recovering now takes nothing until the restatement begins.

The next rounds found late alerts whose cause was not a sum of timers, as we had first assumed.

- **A recovery passed over the answer to a pull,** and the key waited for a timeout. That timeout had also doubled with every change of path, although a change of path says nothing about load. It was half of the late seeds.
- **An alert that was lost in an election was worked out anew,** with further round trips. It is now proposed again as it is, unless the unheard sites have changed. Without that exception it
  could follow an alert that showed the very event which it had left out.

[The ordeal](the-ordeal.md#after-the-new-coordinator) has the counts.
