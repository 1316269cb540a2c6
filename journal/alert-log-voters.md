# Who votes in the alert log

Who votes is still as described here. How mirrors follow has [since changed](alert-store.md#mirrors): they keep the log on disk, and can follow any voter.

## The problem

At first every coordinator was a voter of the alert log's Raft group. A leader sends each entry and
each heartbeat to every follower, so with three teams of eight they would cross the wide area 16
times, although they are only wanted at two other places. That is counted, not measured. The extra
votes bought little: a team that loses any member stops judging, and no team judges without a
majority of the leads. The last commit of that design is `d27ae31`.

## What was chosen

Only each team's lead votes. Its teammates mirror what it has applied, over the link that they
already have. Two other ways were considered and not built. Ratis's listeners have no vote, but the
leader still feeds each of them itself, which saves no bytes. A mirror that fell back on another
team's lead could serve readers while its own lead is down, but its team can't judge then anyway,
and readers can ask another team.

Entries are numbered by counting them, since this log is never trimmed and every replay is the same.
The price is that a lead with mirrors keeps all entries in memory, beside the ledger made from them.
There are no acknowledgements. The lead sends something at least every 200 ms, each message says
where it starts, and a mirror that sees a gap or hears nothing for 800 ms asks to go back. That one
rule covers loss, reordering and a restart of either side. A forwarded append is sent once and never
repeated, so it can't be appended twice; whoever proposed it tries again, as with a voter.

While the link is congested, entries go only with those beats. Holding them back altogether would
let relayed reports starve the log, on the very team that is judging.

## Measured

A local cluster on four cores: two sites, eight coordinators in teams of 3, 3 and 2, and 80 ms
between places. So the leader had five or six distant followers before, and has two now. Bytes are
counted outside the nodes, between locations, with estimated headers. Each figure is from one run:
10 s idle, and 20 s of `bench --rate 200 --frauds 180`, which raises about 8 alerts a second.

| | all vote | leads vote |
| --- | --- | --- |
| the log, idle, bytes a second | 6,429 | 2,573 |
| the log, under load | 22,988 | 9,244 |
| the coordinators' links, under load | 4,921 | 4,933 |
| alert delay, median and worst, ms | 476 and 879 | 497 and 885 |
| coordinators' processor time, cores | 1.02 | 0.70 |

The log's bytes fell 2.5 times, as five followers to two predicts. Teams of eight should then save
eight times, which was not measured here. Nor were elections timed.

On the same cluster, `bench --faults` broke no promise in 17 faults: five in a run aimed at the
log's leader, three at the active team, and nine at random, of which only one hit a mirror. The
slowest alert took 1,558 ms. By hand, a rule was put at one mirror and deleted at another, and a
mirror whose lead was paused answered 503 after three seconds, and 200 a second after it resumed.

In the simulator, which models mirrors and does not run them, 200 ordeals showed the same four late
alerts before and after, all in clusters of three coordinators. `MirrorLogTest` runs the real two
ends over a link that loses a fifth of all messages and reorders the rest, and restarts both.

## What it costs

The log is now on three disks, however many coordinators there are. A lead's failure takes its whole
team out of service for readers. If the log is ever lost on all voters and begun anew, the mirrors
must be restarted too, as they can't tell one log from another.
