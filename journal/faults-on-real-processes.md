# Faults on real processes

All figures are measured, on whole local clusters: one virtual machine of 8 cores for one or two
clusters, behind the link shaper. So they show real processes, logs and disks, but a modeled network.
The fixes went in while the runs went on, and not every run was repeated on the last of them.

## Failover

`insitu bench --faults=kill|pause --aim … --trials 20 --outage 3`, with 2 sites at 5,000 events a
second each and the three example rules. Each cell is the slowest alert in 20 trials, in
milliseconds, for a kill and for a pause. The limit is 2,000.

| round trip, beat | site leader | active coordinator | alert log's leader | median alert | longest gap in acknowledgements |
| --- | --- | --- | --- | --- | --- |
| 80, 500 | 1,477 / 1,306 | 1,448 / 1,422 | 1,492 / 1,438 | 470 to 520 | 548 |
| 150, 500 | 1,973 / 1,897 | **2,142** / 1,677 | **2,354** / 1,849 | 630 to 700 | 642 |
| 80, 750 | 1,292 / 1,213 | 1,590 / 1,287 | 1,751 / 1,684 | 620 to 670 | 548 |
| 80, 1000 | 1,401 / 1,355 | 1,703 / 1,715 | 1,936 / 1,924 | 750 to 800 | 555 |

With every round trip at 150 ms, one alert in each of two runs missed the limit. That is not mended.
A longer beat costs half its extra length in the median. At 1,000 ms no margin is left even at 80 ms.
The bench plants three frauds a second, so 20 trials sample the worst moment only thinly.

The site leader's first two rows are from after the fix of bug 3. Before them they read
1,317 / 1,397 and 1,517 / **8,347**. A kill only 15 s after the start, with cold code, is the first
trial of every run. It was not slow, so we built no warm-up for coordinators.

The same at 7376167 (seed 8801), each cell on a machine of its own. All 240 trials were in time, but at
150 ms with little to spare.

| round trip, beat | site leader | active coordinator | alert log's leader | longest gap in acknowledgements |
| --- | --- | --- | --- | --- |
| 80, 500 | 1,506 / 1,294 | 1,273 / 1,249 | 1,432 / 1,493 | 698 |
| 150, 500 | 1,887 / 1,803 | 1,873 / 1,858 | 1,932 / 1,914 | 703 |

## A black-box check

Five sites and 600 s of traffic, with 24 faults (kills, pauses, empty and old disks) and four cuts,
checked by a program that shares no code with ours. No promise was broken in any run that started.

| traffic | seed | faults | slowest alert, ms | acknowledgements at p99, ms |
| --- | --- | --- | --- | --- |
| ordinary | 41001 | yes | 1,440 | 10 |
| storm | 41002 | yes | 1,413 | 10 |
| ordinary | 41006 | yes | 1,406 | 11 |
| storm | 41007 | yes | 1,348 | 9 |
| ordinary | 41008 | yes | 1,442 | 10 |
| ordinary, 60 s | 41003 | no | 837 | 12 |
| storm, 60 s | 41004 | no | 822 | 11 |
| hot, 60 s | 41005 | no | 835 | 15 |

At 7376167, seeds 8101, 8102 and 8103 (a storm) passed with faults, and their slowest alerts took 1,347, 1,420 and
1,535 ms. Seed 8104 passed without faults on all three kinds of traffic and under `even`. Under `central` it had 14 late alerts,
the slowest 13.9 s, on 8 cores, and none on 12. We did not find out why.

The first tries of seeds 41001 to 41003 never started: see bug 1.

## Bugs

1. **The local cluster's ports collided with outgoing connections** on machines that draw those from
   16,384 up, and `cluster up` then waited five minutes for a node whose peer had died. Ports now
   start at 10,000, and any dead node ends the wait.
2. **A leader that woke from a pause could lock itself up for 5 s.** Ratis steps down under the server's
   lock and waits for the senders to end, while a sender waited for that lock to report the higher
   term. If the new leader died meanwhile, the election lacked a vote: a gap of 2.6 s and alerts of
   3.3 s, in 2 of about 30 kills that followed a pause. The sender now reports without the lock. This was
   found in Ratis's own log and mended by reading its source. No test pins the race.
   In 30 such kills since, the longest gap was 559 ms.
3. **A new site leader often gave up filtering for half an hour.** Its cost account starts empty, and
   its first report answers the pulls that waited, with no events to pay for them. Answers stayed
   right, but runs sent 137 to 3,008 records per 1,000 events instead of 17. The account now gets 5 s
   before it is believed: 15 to 35 records in the runs since.
4. **A full line is taken for a dead path; not mended.** The coordinator subscribes again every 200 ms
   by another path, and each time the site sends everything again down the same line. We believe that
   this, after bug 3, made the alerts that were 8 s late. Commit 3a5966c had the site ignore such
   subscriptions while its line was likely to be busy. Under `central` with ten pauses it gained
   nothing (1,448 against 1,489 ms), and it raised the bytes among coordinators from 450 to 3,500 per
   1,000 events, evidently by keeping sites on their detours. It was removed.
5. **A frozen disk left `/ready` true, and was waited for too long.** A site's leader held up
   acknowledgements for 2.5 s. An active coordinator kept its role with a log that could not follow,
   and alerts were 6.8 s late. Now 0.8 s, and alerts within 1.5 s.
6. **A replay was one endless task on the core thread,** which starved its polls, because the log's
   executor drained its whole queue in one go. The new watch on the core thread showed it. Each entry
   is now a task.
7. **The cache's size was guessed from the count of events alone.** By our arithmetic that was under
   half the truth for keys that never recur, and would have ended in a member that can't replay its
   own log. Keys and batches now count too.
8. Found by reading: a site took negative values for summed columns until its first catalog; a hung
   core stayed ready and kept leading; replication never noticed a new address; and a coordinator
   counted silence up to now, though what came since its last poll might still be in its own queue.
9. **The connectors' test once waited a minute for a broker that never answered.** The broker's ports were
   chosen by the kernel, released, and bound seconds later, while the test's cluster opened 33 listeners on
   ports that the kernel chose too. That sequence of binds alone, replayed 20,000 times, took one of the
   broker's ports 200 times, and a broker whose port is taken exits. The failed run's own log is lost, so
   this is the likely cause, not a proven one. A cluster id that begins with a dash was a wrong guess: Kafka
   makes none. Every test that needs a port before it binds now gets it from `PortBlocks`, and a broker that
   dies as it starts fails the test at once, with its last lines.

## Disks

Each member of one site, and in a second run each coordinator, had an ext4 image of its own. Under the
same load we filled the leader's disk for 12 s, froze the leader's and a follower's for 8 s, flipped a
byte in a closed segment and restarted, flipped one under the running leader while a follower came back
empty, and flipped one in the file of term and vote. After bug 5 no promise was broken: slowest alerts
of 1,133 and 1,454 ms, and a longest gap of 834 ms.

Three of these proved less than intended. The coordinators' log never outgrew its preallocated file,
so their full disk did no harm. The running leader's damage was never noticed, presumably because it
sent those entries from memory. And the byte in the last file hit nothing that is read.

## Overload

48 clients sent batches of 5,000 as fast as they could for 45 s, to a site with 384 MB heaps.

| keys | saved before the 429s | estimated | heap after a collection | all three killed and ready again |
| --- | --- | --- | --- | --- |
| 50,000 phones | 3,410,000 events | 211 MB | 231 MB | 8.6 s |
| never recurring | 535,000 events | 261 MB | 225 MB | 6.2 s |

Those are from before the index became plain arrays. With them, the second case saved 4,695,000
events, was estimated at 232 MB, held 289 MB, and was ready again in 10.3 s.

Every refusal was a 429 with `Retry-After`. The budget was 201 MB; batches that are on their way when
it is reached overshoot it.

### Too few cores: not mended

Fifteen nodes and the bench, with 20,000 events a second under `central`, keep every promise on 5
cores. On 3, and on 4 in most runs, they collapse: the coordinators take the role from each other every
few seconds, and alerts are one to two minutes late. It goes on for a minute after the load has ended,
while the bench reads the events back. The first such run had 96 takeovers. We guessed at three causes:

| guess | remedy | takeovers | kept |
| --- | --- | --- | --- |
| long passes delay the pulses | another thread repeats them | 96 to 71, on 4 cores | yes, for the reasoning alone |
| the timeout is too short | eight times as long after four takeovers in 10 s (fe35c34) | 60 to 28, on 3 cores | no: alerts were as late |
| pulses queue behind relayed reports | they overtake (c842815) | 43 or more, on 3 cores | no |

These are single runs. The thread that uses most of such a coordinator's time is that of the links,
which decodes and relays all reports and also carries the pulses. A thread and a connection of their
own for pulses, and no relaying of bulk, are what we would try next.

## Replacing a machine

Three machines, as three loopback addresses, each with a site member and a coordinator. Under about
4,500 events a second each was killed, or frozen, and replaced in turn with `insitu replace`. The new
nodes were ready within 5 s. All 200,000 events and 800 alerts were there, with a longest gap of 0.7 s
and a slowest alert of 0.85 s. A rule that sums a column of cached negative values was then added, and
alerted as if they were 0.

## Planted bugs

`tools/planted-bugs` plants each in a copy of the sources, and first checks that its check passes there.

| bug | caught by | 60 seeds of `insitu ordeal` |
| --- | --- | --- |
| acknowledgement before replication | `RatisLogTest` | does not run this code |
| no vote gate | `ForgetfulMemberTest` | does not run this code |
| no duplicate check | `LedgerTest` | **missed** |
| weights 5% too small | `FilterSoundnessTest` | not tried |
| a ceiling honoured one level too high | `SiteTest` | **missed** |
| claims missing from a snapshot | `TakeoverTest` | false alerts in 17 seeds, missed ones in 8 |
| claims kept from the standby | `TakeoverTest` | false alerts in 3 seeds |

We expected the ordeal to catch the duplicates. Presumably a standby takes over too slowly to repeat
an alert that is on its way into the log, and the filter's bounds have more slack than one level.
