# Recovery from an empty start

## The problem

At b3b6844 there were three ways to take a shard over: from a teammate's copy, from a directory in the standby team, and from nothing.
The first two had to be warm, and a standby team needed five minutes for that after any shard had moved. The third had every site restate every key,
and raised no alert until all had. So the second of two failures took the slowest way, at the worst time.

A run at 50 sites showed it. A coordinator died, and its location two minutes later. After two more minutes 774 matches had no alert, and the links carried
four times the bytes of `central`. We first [made one machine show it](simulated-takeovers.md): 251 late alerts, and the slowest after 46 s.

## The design

A verdict on a key needs what every site has said *of that key*, and nothing else. So a new owner asks for just that, when it needs it, and loads the rest in the background.
[The architecture](../docs/architecture.md#takeovers) lists the four scans, and [the proof](../docs/proof.md) has the invariant. We removed the copies, the directory,
the handover between warm members, and the special state of a cold start.

We kept no directory, not even as a cache. It would spare the lookups at sites that have nothing to say, for a minute or two after a takeover. It cost a quarter of all bytes on every calm day.
It would not spare a round trip either, since the sites that it names must still be asked.

## Options for pacing

These figures are **simulated**, one run each, with `insitu recovery`, a `mixed` storm and lines of 1 Mbit/s.

| bulk work is limited by | the slowest alert when the active location dies | commit |
| --- | --- | --- |
| nothing, and all verdicts wait for it | 46 s | b3b6844 |
| a fixed window of 1 MB for each owner | 13.7 to 18.3 s, and 41 s in an older storm at 150 ms | 1a8e349 |
| a window that follows the delay, as LEDBAT does | 1.7 to 2.2 s | c7568e5 |

We had guessed that the sites' lines were the limit, and paced each site. But fifty polite sites together fill a coordinator's processors, and an urgent answer then waits
behind snapshots in the codecs and the shards' mailboxes. No fixed window suits both a small and a large machine, so the window now measures the queue that it causes.

A snapshot can carry one window of a key's events, or two. In a storm that was 14 minutes old, two took 1.39 MB for a site and one took 1.24 MB. We chose one for snapshots, where the rest can be fetched,
and two for lookups, where an alert has no round trip to spare. Leaving out the head of a key that has only a standing claim halved the statements of a snapshot.

## The model

`tools/recovery.pml` has crashes during recovery, lost messages and two owners at once. Spin finds no error in three configurations of 2.1 to 3.4 million states, and catches all eight errors that we planted.
It also found a real one that no test had, which c7568e5 mends. It does not model windows or allowances. Those are left to [the ordeal](the-ordeal.md).

## On real machines

These runs had 50 sites, 3.75 million phones, lines of 1 Mbit/s, round trips of 60, 90 and 120 ms, and two coordinators of four cores in each of three locations.

**The first rehearsal failed, although the simulator had passed it.** The active location was killed five times, 30 s apart. Nothing was missed, but 1,287 of about 7,400 alerts were late, and the slowest took 21.5 s.
We then killed locations by hand in a running storm, and logged each second's lookups, window and queues. Each step below is one or two takeovers, so the figures only show the direction.

| what we saw | the cause | the change |
| --- | --- | --- |
| The compiler took two of the four cores for 15 s, and alerts took up to 5.5 s. | The warm-up at a coordinator's start had never run a takeover. | It now runs three. The slowest alert fell to 2.6 s. |
| One owner's window grew to 700 kB while lookups took a second, and its teammate's shrank to 1 kB. | The window followed the *least* delay of all sites. Half of the sites come through the other gateway, and only they were queued. | It follows the upper quartile. |
| Lookups took over a second with the smallest window. | We blamed the two changes of thread that a link's codec made for each message, and too many rounds. | A codec thread goes on with what is queued, and rounds are 50 ms apart instead of 25. |
| The window stayed small although nothing queued, and a snapshot took over 70 s. | By our reading, a late answer to a repeated request was timed from the repeat, so that a site's least round trip seemed to be nothing. | Such answers are not timed, as in Karn's algorithm. |

The third guess was at best half right. Lookups still took 1.4 s after that change, on coordinators that had been started ten seconds before. On ones that had run for most of a minute they took 200 to 600 ms.
The sites' lines were a tenth full and their processors mostly idle, so we put the rest down to code that was not yet compiled.

We also raised the window's floor from 1 to 16 kB and its target from 60 to 100 ms, in 958be39, to keep it from starving. That was wrong. `LoadedTakeoverTest`, whose coordinators are very slow, then had 229 late alerts, and the slowest took 17 s.
With a floor of 1 kB we tried targets of 40, 50 and 60 ms on three seeds each. Only 40 ms kept both of that test's bounds on all three. On the real machines a calm day's snapshot then took 20 s, so the window does not starve.

### The run that had collapsed

We played it again, with seed 40517, and added five kills of the active location. Victims were down for 10 s, and not 20. The build was f706bc8 with the window of 08b67e1, and the coordinators were upgraded one location at a time in the calm fifth minute.
**It did not collapse, but it did not keep the 2 s.** Three sites' machines were lost at second 1,719, with the record of their events, so **the alerts could not be held against the reference.**
All six coordinators ended with the same 7,322 alerts, each id once. The delays below are from a window's end to `raised_at`, and leave out the log's commit.

| from second | what happened | alerts | over 2 s | the slowest | bytes per 1,000 events |
| --- | --- | --- | --- | --- | --- |
| 0 | no fault | 4,191 | 0 | 1,062 ms | 65 when calm (it was 89), and 549 in the storm's second window |
| 1,410 | a site's leader is killed | 378 | 0 | 949 ms | |
| 1,440 | a coordinator is killed | 1,115 | 13 | 3,143 ms | 1,687, from second 1,380 |
| 1,560 | its location is killed | 964 | 4 | 2,697 ms | 3,086, where it had been 38,000 |
| 1,700 | five more kills, 30 s apart, with three sites lost | 674 | **273** | **14,635 ms** | 5,850 |

The location's loss cost a site about 1.4 MB above the storm's rate in the next two minutes, with the hot number's share. The last row is unexplained. The coordinators' cores were full, and one logged that keys waited for processor time.
The hot number and the lost sites were both absent from the runs by hand, whose repeated kills took at most 3.1 s. We would profile those two first: each new owner fetches the hot key anew, and each lost site has its events logged and its windows kept pending.
[We since have](takeovers-profiled.md). It was the lost sites and the compiler, and not the hot number.

## What reviews found

- Two owners that asked in the same millisecond gave a site the same scan id. One scan then replaced the other, and a page could in rare cases end the wrong lookup. Ids now end in the coordinator's number. At first that was its place in the list of members, which two could share after a removal and an addition. It now comes from its team and seat.
- A site that kept coming and going restarted the replay each time, and its snapshot waited behind the replay for ever. The two now take turns.
- A new gateway that began further back than an owner could make it count an event twice, and raise a false alert. That flaw was older than this design.

## Simulated figures

Each is one run of `insitu recovery` at 08b67e1 on a new seed, in a `mixed` storm. None had a missed or a false alert.

| faults | late alerts | the slowest | extra MB for a site |
| --- | --- | --- | --- |
| 50 sites: a site's leader, a coordinator, and then its location | 0 | 1,750 ms | 0.77 for the location, and normal after 40 s |
| the location, five times and 30 s apart, at 80 ms | 0 | 1,450 ms | 3.0 for all five |
| the same at 150 ms | 0 | 1,766 ms | 3.0 |
| the location, in the storm's 15th minute | 0 | 1,610 ms | 1.52, against the minute before, in a storm that still grew |
| five kinds of node, each killed ten times, 10 s apart | 0 | 1,969 ms | |
| the same with pauses | 5 | 3,235 ms | |

After a restart of all coordinators with 3.75 million phones, the last late alert was for a match 1.6 s after the log had a leader, and the outage was alerted after 9.8 s. It had been 43 and 44 s.
With the work of 30 million phones on four coordinators of eight cores in each location, no new match was late, and the outage took 17.4 s.
`LoadedTakeoverTest` is the small form of these runs. Its repeated kills make the old design miss 184 alerts.

## The ordeal

At 0748f03, 16,000 new seeds had 37 that were only late, and three that broke another promise. Of the 4,000 with their faults kept apart, one was late.

- 1009010792 and 1009051132 named a healthy site as `unheard`. Both [are mended](wrongly-unheard.md).
- 9022143 was an error of the check, and the very late alerts of 1009011295, 1009030835 and 1009070714 were mostly excused by cuts. [The ordeal's journal](the-ordeal.md#after-the-recovery-from-an-empty-start) has the rest.
- A revision that waited for a second site was evaluated at every beat, which made one seed near 1009030000 take minutes. That [has been mended since](revisions-that-wait.md).
