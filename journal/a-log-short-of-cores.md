# The log was slow after a takeover because its threads waited for cores

## The problem
At [the full size](where-the-time-goes.md), a takeover in the storm made commits take seconds. That made 239 alerts late in the fourth run, and began the collapse of the fifth.
The log takes about 40,000 events a second then, in 0.3 MB. That is nothing for a line or a disk, so a commit should take one round trip.

But each entry passes four threads in a row, and none of them can be helped by another:

| thread | µs for an event, in a loop | cores at the peak |
| --- | --- | --- |
| the leader codes it for a follower | 4 | 0.16 to 0.3 |
| the follower decodes it | 3 | 0.16 |
| the leader applies it | 3 | 0.26 |
| a mirror applies it | 3 | 0.26 |

So the log carries over three times the peak, as long as each of those gets a core when it wants one.

## What we suspected
A run of e09a2ea1f recorded each coordinator's metrics, sockets and `/proc/stat` in every second. The lead's death was mild in it. After the location's loss, commits took 1.5 s at the new leader, and up to 3.9 s at a mirror.

| guess | what the run showed |
| --- | --- |
| The spared voter must catch up first. | Wrong. Its machine was half idle or more, and it had been the only partner after the lead's death too. |
| A window or a buffer of TCP | Wrong. The socket held at most 51 kB, and carried 150 to 190 kB a second. It had carried 400 in its first second. |
| The standby's copy, or the mirrors of a dead lead | Wrong. The copy took 0.3 MB a second until commits were quick again, and then 5. No mirror was distant. |
| The library allows only 32 appends in flight. | Not the cause on the rig: half of the entries left within 4 ms, and nineteen in twenty within 50 as a rule. |
| **The promoted team has no core to spare.** | Its machines were 1 to 11% idle for 7 to 15 s. Its threads ran on 16 cores, and waited for 12 more. Shards took 11. |

A promotion switches on code that the standby has never run, and the JVM throws compiled code away: 519 times in 5 s at one coordinator. The shards then list their pending windows and give a copy, partly in the interpreter.
Linux shares the cores evenly among all threads that can run. A thread that needs a third of a core was thus at its limit, and beyond it where the host also took a third of the time. That was the slow mirror.

Two more things made it worse.

**Pending windows went around the narrow window for blocks.** Each member proposed 0.5 MB of commands as it was promoted. We infer that those were pending windows, which then took up to 115 kB a second on the wire, and 17 to 40 before. They could fill the alerts' whole window of 1 MB, where blocks had 128 kB.
The slow mirror's commits became quick in the second in which its backlog ended.

**A log that was behind had more to do.** To refuse an alert that passes over a newer event, the log's thread read all rows of each left-out site after the alert's fence. The longer a commit takes, the more rows those are.
We met this by accident, on a rig that we had overloaded until 95 sites were unheard. That read took 69% of the thread's samples, the log applied 20 to 50 entries a second, and commits took 50 s. No run at the full size has shown it, but it is a way to never recover.

## The options

| option | outcome |
| --- | --- |
| Stop sparing the third voter. | It was not the cause, and the leader would code every event twice. |
| A quicker coder or store | Both profiles are flat, so a third might be had. The shortfall was larger. |
| Send entries uncoded once they have waited 80 ms for the coder. | Built in fcfbd45ff, and reverted. See the table. The narrow window seldom lets that much wait, and it does nothing for the threads that apply. |
| Fewer threads for the shards while commits queue | It leaves cores idle, and has no hold on the compilers. Not tried. |
| Lower the shards' priority. | It needs no privilege. But where a container's processes share its cores, shards would lose to every other program. Not tried. |
| `-XX:ThreadPriorityPolicy=1` | It warns at each start of an ordinary user, and the Raft library makes its own threads. Not tried. |
| **Raise the priority of the threads that every alert passes** (`UrgentThreads`). | Chosen: those of the log, the links, control and liveness get `nice` -10. The systemd unit allows that. It is left out on a host that also has a site's member: on a crowded local cluster, healthy sites were then named, and we suspect that they had lost their turns to those threads. |
| **Give pending windows only as much room as blocks.** | Chosen. A flood of them now has an eighth of the room after a promotion. The rig has too few to show the gain, so it was not measured alone. |
| **Keep the keys of a left-out site's last blocks on the heap** (`UnreadKeys`). | Chosen. In its test, 200 alerts that are 200 blocks behind read under 400 rows, where each read 200. It only rules out, so all replicas still decide alike. |

## Measuring it
The rig plays too few phones to load the log. So a trial build added made-up events to each owner's blocks, up to 39,000 a second in all. In each member that was promoted, three more threads then spun for 10 s.

    ./insitu rig --cores 5 --members 3 --phones 1000000 --heap 2000 --history 0 --storm-at 5 --lose 2=s7 --matches 20 \
      --slow s40:1000:35:90,s41:2000:35:90,s42:3500:35:90,s43:5000:35:90 --kill 50=active-location --down 100 --seconds 68

Each run had 16 cores, and the seeds were 9101 to 9103. All had `UnreadKeys`. The backlog is that of the fullest outbox, and sites are told to refuse batches at 100%.

| | neither | uncoded entries | priority | both |
| --- | --- | --- | --- | --- |
| median commit before the loss, ms | 150, 138, 124 | 160, 116, 124 | 119, 108 | 136, 129, 108 |
| in the 2 s after the promotion | 264, 217, 285 | 303, 185, 265 | 162, 155 | 155, 138, 156 |
| in seconds 6 to 10 | 484, 225, 265 | 251, 206, 199 | 141, 144 | 151, 157, 154 |
| nineteen in twenty of those | 687, 351, 470 | 508, 319, 368 | 245, 230 | 235, 296, 239 |
| the greatest backlog, % | 93, 76, 85 | 81, 56, 71 | 31, 32 | 32, 31, 31 |
| late, of 1,360 alerts | 3, 3, 10 | 15, 54, 9 | 2, 1 | 1, 2, 2 |

One run with the priority alone is left out, since the spinning threads began at the wrong time. With the priority, the slowest alert after the loss took 2.0 to 2.4 s, in the first 5 s. We did not trace the 54.

A fourth pair ran on a busier machine, with seed 9100. With neither, commits took 981 ms, the backlog reached 154%, and **sites refused batches, as in the fifth run.** With both, they took 195 ms and it reached 60%. But 22 and 24 alerts were late, since the shards were short of time too.

## At the full size
One run of ab3724bfe had the priority, `UnreadKeys` and the uncoded entries, and others' changes too. It had no limit on pending windows yet.

| the ten seconds around | e09a2ea1f | ab3724bfe |
| --- | --- | --- |
| the lead's death: half, 90% and 99% of commits, ms | 150, 600, 1,500 | 125, 250, 1,000 |
| late alerts | 10 of 2,036 | 7 of 2,061, by up to 232 ms |
| the location's loss: commits | 2,000, 5,000, 5,000 | 150, 250, 400 |
| late alerts | 9 of 815 | 0 of 795 |

**That does not prove the priority's gain.** This time the promoted machines were 12% idle or more in every second, and no flood of pending windows came.

## What stands in the way
- A priority makes no processor time. The shards now wait in the log's place, and an alert needs them too.
- A process that may not raise priorities only says so in its log. That is the usual case in a container.
- A team that is promoted while it still fetches the events that it was spared goes on with that, at up to 50,000 a second on the same thread. No run at the full size has had that.
- A promoted team logs again what the last team still has in its outbox, if that is alive.
