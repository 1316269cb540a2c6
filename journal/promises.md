# The promises, and how each has fared

The numbers are those of [the list of promises](list-of-promises.md).

## Results

Each check adds a row to the first table, and a column to one of the others.

| check | date | commit | seed | what was run |
| --- | --- | --- | --- | --- |
| 1 | 2027-01-05 | 6c9dd5b | 7101 | An independent check on real processes: 15 clusters, 2.2 million events and about 29,300 alerts. |
| 2 | 2027-01-05 | 591132f | 7103 | An independent check on real processes: 13 clusters, 2.1 million events and about 28,400 alerts. |
| 3 | 2027-01-05 | b0c3ff9 | 7201, 7202 | An independent check on real processes: 14 clusters, 2.1 million events and about 28,900 alerts. |
| 4 | 2027-01-06 | cdabea6 | 7301 | An independent check on real processes: 13 clusters, and the tester's own random load and checker. |
| 5 | 2027-01-06 | 12589b3 | 7302 | An independent check on real processes: 13 clusters. |
| 6 | 2027-01-06 | 90684e9 | 7401 | An independent check on real processes: 13 clusters, and the tester's own faults and checker. |
| 7 | 2027-01-06 | eefebd3 | 7403 | An independent check on real processes: 13 clusters. |
| 8 | 2027-01-06 | 4dc107a | 7405 | An independent check on real processes: 13 clusters. |
| 9 | 2027-01-06 | 4dc107a | 7501 | An independent check on real processes: 13 clusters, and the tester's own random rules and evaluator. |
| 10 | 2027-01-06 | acb6f98 | 7503 | An independent check on real processes: 13 clusters. |
| 11 | 2027-01-08 | 400f0a0 | 9101 | An independent check on real processes: 13 clusters, 2.2 million events and about 30,500 alerts. [Its results](#check-11) are apart, as the machine misbehaved. |
| 12 | 2027-01-08 | d5f2c54 | 9303 | An independent check on real processes: 13 clusters, 2.1 million events and about 29,300 alerts. [Its results](#check-12) are apart. |
| 13 | 2027-01-08 | 8d3ff27, dd26f7e | 9417 | An independent check on real processes: 13 clusters, 2.1 million events and about 28,800 alerts, and five of them again. [Its results](#check-13) are apart. |
| 14 | 2027-01-08 | 77dac3d | 9526, 9514 | An independent check on real processes: 13 clusters, 2.1 million events and about 28,300 alerts, and one cluster for 103 minutes. [Its results](#check-14) are apart. |

In such a check every node is its own process. All that clients send and get is recorded while nodes fail under load, and the record is then held
against each promise. "Held" means that the record shows no violation. It is no proof: [faults](../docs/faults.md) that a check does not inflict can still break the promise.

**Check 1** ran on eight cores of a busy machine, with three to five sites in each cluster. Its faults often overlapped. They were kills and pauses of
members and coordinators, whole and one-way cuts, old and empty disks, restores of the alert log, the death of all nodes, storms, late events, steps of senders'
clocks, and changes of streams and rules. No power was lost, no node's wall clock was set, no file was damaged, no input was made to be costly, and no cluster ran for over five minutes.

**Check 2** repeated 13 of those 15 clusters with another seed, once each, on eight cores, while other work loaded the machine's other cores. The two that cover
P8, P9, P43, P54, tokens' roles and parts of P97 to P107 were not run, for lack of time, so it does not show that P43 is mended. No node died of itself.
The logs of the cluster without faults and of the storm with five takeovers show no takeover without a fault, and no change of a site's leader.

Catching up after a takeover and a site's return was slower than in check 1. Under the `central` plan 9 alerts were late, where none had been, and `/v1/pending` answered 503
for up to 7 s after the return, where it had been 2 s. An unfinished run on an earlier commit, with seed 7102, had 432 late alerts in that case. Whether the code or the machine's load is the cause is not known.

**After check 2**, the cluster that covers P8, P9, P43 to P45, P54 and P55 was run with seed 7104. At 591132f it broke P44, and nothing else: when the coordinators lost
their majority, event streams ended with an `error` event that held a 503. All 12 readers of streams took it for a record, and read no further. At b0c3ff9 such a
stream just ends, and the same check, unchanged and with the same seed, showed no violation.

**Check 3** repeated the 13 clusters of check 2 with seed 7201, once each, on eight cores, while other work loaded the machine's other cores. A fourteenth, with seed 7202, ran once.
It covers P8, P9, P43 to P45, P54 and P55, and was extended to parts of P97, P98, P101, P103, P104, P109 and P79. Nothing that was acknowledged was lost, and no alert was missed, false or double.

P15 and P29 broke for the first time in these checks. In a storm on lines of 1 Mbit/s, a site returned from a cut of 16 s and was heard for 5 s. It was then named as unreachable for most of a second, with
no new fault. That fits the known issue of a full line, but the cause was not traced. The same storm had 489 of the alerts that were late after a return, and changes of rules in a storm had the other 95.
Under the `central` plan none was late this time. The slowest alert outside a storm took 3,529 ms, when a site's leader and the active coordinator were killed half a second apart.

| no. | check 1, at 6c9dd5b | check 2, at 591132f | check 3, at b0c3ff9 |
| --- | --- | --- | --- |
| P1 | held; no power loss was tried | held; no power loss was tried | held; no power loss was tried |
| P2 | held | held | held |
| P3 | held | held | held |
| P4 | held | held | held |
| P5 | held | held | held |
| P6 | held: 10 ms at p99 with no fault, and at most 44 ms in any cluster | held: 22 ms at p99 with no fault, and at most 49 ms in any cluster | held: 10 ms at p99 with no fault, and at most 41 ms in the 13 clusters that measure it |
| P7 | held | held | held |
| P8 | held when two of a site's disks were emptied; rollbacks and damaged files were not tried | not checked | held when two of a site's disks were emptied; rollbacks and damaged files were not tried |
| P9 | held | not checked | held |
| P10 | held | held | held |
| P11 | **broken**: 8 alerts were late, and the slowest took 2,485 ms | **broken**: 16 alerts were late, and the slowest took 3,247 ms | **broken**: 14 alerts were late, and the slowest took 3,997 ms |
| P12 | **broken**: 68 alerts were late, and the slowest came 10.6 s after its site's return | **broken**: 86 alerts were late, and the slowest came 15.3 s after its site's return | **broken**: 584 alerts were late, and the slowest came 13.9 s after its site's return |
| P13 | held | held | held |
| P14 | held | held | held |
| P15 | held | held | **broken**: 2 alerts named a site as `unheard` 6 s after its return |
| P16 | held | held | held |
| P17 | held | held | held |
| P18 | held on real processes; simulations were not compared | held on real processes; simulations were not compared | held on real processes; simulations were not compared |
| P19 | held | held | held |
| P20 | held | held | held |
| P21 | **broken**: after faults, 57 records of a pattern lacked a step in their evidence | held | held |
| P22 | not checked | not checked | not checked |
| P23 | held | held | held |
| P24 | held | held | held |
| P25 | **broken**: 14 alerts went out on windows that were known to hold an event of an unreachable site | **broken**: 15 alerts went out on windows that were known to hold an event of an unreachable site | **broken**: 12 alerts went out on windows that were known to hold an event of an unreachable site |
| P26 | **broken**: 157 windows were left out of the list, and twice no coordinator gave the list, for up to 35 s | **broken**: 18 windows were left out of the list, and three times no coordinator gave the list, for up to 37 s | **broken**: 73 windows were left out of the list, and twice no coordinator gave the list, for up to 36 s |
| P27 | **broken**: 53 held matches were left out of the list; no alert was raised early | **broken**: 14 held matches were left out of the list; no alert was raised early | **broken**: 21 held matches were left out of the list; no alert was raised early |
| P28 | held | held | held |
| P29 | held | held | **broken**: once, the rules named a site as unreachable 6 s after its return |
| P30 | held for a hot key; hostile keys, rules and clients were not tried | held for a hot key; hostile keys, rules and clients were not tried | held for a hot key; hostile keys, rules and clients were not tried |
| P31 | held for faults; hostile input was not tried | held for faults; hostile input was not tried | held for faults; hostile input was not tried |
| P32 | not checked | not checked | not checked |
| P33 | held | held | held |
| P34 | not checked | not checked | not checked |
| P35 | held for restarts, though one of all coordinators moved cluster time by 160 ms; wall clocks were not set | held for restarts; wall clocks were not set | held for restarts; wall clocks were not set |
| P36 | **in doubt**: 117 batches were shifted up to 312 ms from true time, at a site that had restarted while cut off. That was within 150 ms of the other sites' cluster time | held | held |
| P37 | held | held | held |
| P38 | not checked | not checked | not checked |
| P39 | held | held | held |
| P40 | held | held | held |
| P41 | held | held | held |
| P42 | not checked | not checked | not checked |
| P43 | **broken**: a member that had been paused answered 400 to a valid batch with a new column, in 2 of 2 tries; the rest held | not checked | held |
| P44 | held for pages, long polls, filters, event streams and 416; retention's 410 was not tried | held for pages and long polls; **broken** for event streams in the run after it | held for pages, long polls, filters, event streams and 416; retention's 410 was not tried |
| P45 | held | held for the errors that the faults and bad batches caused; unknown parameters were not tried | held, also for unknown parameters of calls that change something |
| P46 | not checked | not checked | not checked |
| P47 | not checked | not checked | not checked |
| P48 | not checked | not checked | not checked |
| P49 | held | held | held |
| P50 | held | held | held |
| P51 | not checked | not checked | not checked |
| P52 | not checked | not checked | not checked |
| P53 | held | held | held |
| P54 | held for dead, cut-off and emptied nodes, and for lost majorities; lagging rules, connectors and the logs were not checked | not checked | held for dead, cut-off and emptied nodes, and for lost majorities; lagging rules, connectors and the logs were not checked |
| P55 | held for tokens and roles | held for a wrong token at `/metrics`; the rest was not checked | held for tokens and roles, and the unfinished bodies of callers without the right took no room |
| P56 | not checked | not checked | not checked |
| P57 | not checked | not checked | not checked |
| P58 | held for the nodes' logs and metrics | held for the nodes' logs | held for the nodes' logs and metrics |
| P59 | not checked | not checked | not checked |
| P60 | not checked | not checked | not checked |
| P61 | not checked | not checked | not checked |
| P62 | held | held as far as the faults used these commands | held as far as the faults used these commands |
| P63 | not checked | not checked | not checked |
| P64 | not checked | not checked | not checked |
| P97 | held for `?site=` and negative amounts; the time of arrival was not checked | not checked | held |
| P98 | held for the sizes of a body, a text and a rule; the other limits were not tried | not checked | held for the sizes of a body, a batch, a text and a rule, and for events' times; the limits on rules' room were not tried |
| P99 | not checked | not checked | not checked |
| P100 | held | not checked | held |
| P101 | held for putting the same stream again; the rest was not checked | not checked | held for repeated, cancelling and overtaking puts, and for version numbers; refusals were not tried |
| P102 | not checked | not checked | not checked |
| P103 | not checked | not checked | held for a file that was edited later; founding with files that differ was not tried |
| P104 | not checked | not checked | held for data folders; link formats were not tried |
| P105 | not checked | not checked | not checked |
| P106 | not checked | not checked | not checked |
| P107 | held for adding tokens by restarts; the rest was not checked | not checked | held for adding tokens by restarts; the rest was not checked |
| P108 | not checked | not checked | not checked |
| P109 | not checked | not checked | held in that explaining added no rule; the rest was not checked |
| P78 | not checked | not checked | not checked |
| P79 | not checked | not checked | held for the exit codes of a malformed file and of a node that runs already; the archive was not tried |

**Checks 4 and 5** repeated the 13 clusters once each, on eight cores, while other work loaded the machine's other cores. The fixes of pending windows and of the replay lie between them.
The seeds differ too, so one clean run proves no fix. In neither was an acknowledged event lost, or an alert missed, false or double.

| no. | check 4, at cdabea6 | check 5, at 12589b3 |
| --- | --- | --- |
| P11 | **broken**: 29 late, by up to 0.6 s | **broken**: 6 late, by up to 0.6 s, when a site's leader and a coordinator failed together |
| P12 | **broken**: 403 late, by up to 6.7 s | **broken**: 176 late, by up to 4.1 s. There were fewer in the storm with takeovers (15 for 339), but more with changes of rules (134 for 64) and after a restore (27 for none) |
| P15 | held in the 13 clusters; **broken** once under the tester's own load, on overloaded cores | held |
| P16 | **broken** under the tester's own load, by [a last revision that lacked events](revision-lacks-late-events.md) | held |
| P19 | flagged once, but the record was raised after the checker's last read, and all coordinators served it | held |
| P25 | **broken**: 8 alerts on held windows | held |
| P26 | **broken**: 27 windows not listed, and no answer for 36 s and for 16 s | the list was complete; **broken** by no answer for 17 s in the storm |
| P27 | **broken**: 11 windows not listed | held |
| P10 | held. In a further cluster with a long cut, three expired matches of a rule that waits for all sites were flagged: their `gap` names the awaited site, and the checker wants one of their own | held |
| P13 | held to the letter, but [a short cut left a needless gap](needless-gap-after-late-events.md) | held |
| P1 to P7, P14, P17, P18, P20, P21, P23, P24, P28, P29, P33, P36, P37, P39 to P41, P49, P50, P53, P62 | held; no power loss was tried | held; no power loss was tried |
| P9, P30, P31, P35, P44, P45, P55, P58 | held in the parts that these faults reach | the same |
| P8, P43, P97, P100 | held | not checked |
| P38, P51, P52, P54, P98, P101, P109 | held in part | not checked |
| all others | not checked | not checked |

Beside check 4, two more testers attacked the clients, the connectors and the operator's procedures, and others then attacked the fixes. They broke promises that the 13 clusters hold or do not cover:
P10, P13, P14, P16, P19, P20, P25, P28, P31, P39 to P41, P44, P46, P47, P49, P52, P53 and P63. Each of those bugs has [its own file](README.md#bugs).

**Checks 6 and 7** ran in the same way, and the machine's load average reached 140 in both. In neither was an acknowledged event lost, or an alert missed, false or double. Delays are counted from when an alert was due.

| no. | check 6, at 90684e9 | check 7, at eefebd3 |
| --- | --- | --- |
| P11 | **broken**: 137 late, by up to 38 s with changes of rules, and else 1.9 s | **broken**: 237 late, by up to 42 s with changes of rules, and else 0.5 s |
| P12 | **broken**: 639 late, by up to 41 s with changes of rules in a storm (318), and else 6.7 s (321) | **broken**: 251 late, by up to 35 s with changes of rules in a storm (228), and else 3.5 s (23) |
| P15 | **broken**: 2 alerts named a site 6 and 8 s after its return | held |
| P25 | held in the 13 clusters; **broken** under the tester's own faults, by [an edited `WHERE`](marks-of-another-where.md) | held |
| P26 | every list was complete; **broken** five times by no list for up to 27 s | the same, for up to 42 s |
| P28 | held | no status was wrong; **broken** once by no answer for 10.5 s |
| P33 | held | **broken** once: a rule that was not edited said `lagging` for 19 s |
| P40, P41 | held in the 13 clusters; **broken** under the tester's own faults, by [a change that was held up](change-that-was-held-up.md) | held |
| P1 to P7, P10, P13, P14, P16 to P21, P23, P24, P27, P29, P36, P37, P39, P49, P50, P53, P62 | held; no power loss was tried | held; no power loss was tried |
| P9, P30, P31, P35, P44, P45, P55, P58 | held in the parts that these faults reach | the same |
| all others | not checked | not checked |

Beside check 6, two more testers attacked the clients, the connectors and the operator's procedures, and others then attacked the fixes. They broke P11, P14, P25, P30, P31, P40, P44, P47, P48, P51, P54, P63 and P109.
Each of those bugs has [its own file](README.md#bugs).

**Checks 8 and 9** ran in the same way on one commit, and show how much the delays depend on the seed and the machine. In check 9 other work kept its load average between 95 and 140. In neither was an acknowledged event lost, or an alert missed, false or double.

| no. | check 8, at 4dc107a | check 9, at 4dc107a |
| --- | --- | --- |
| P11 | **broken**: 21 late, by up to 1.2 s | **broken**: 444 late, by up to 54 s with changes of rules in a storm, and else 17 s |
| P12 | **broken**: 87 late, by up to 7.8 s | **broken**: 1,648 late, by up to 57 s with changes of rules in a storm, and else 14 s |
| P25 | held | held in the 13 clusters; **broken** under the tester's own faults, by [an edit that was taken back](marks-of-another-where.md) |
| P26 | **broken** six times by no list for up to 30 s | **broken** five times by no list for up to 81 s, and under the tester's own faults by [a window of the old version](window-of-the-old-version.md) and by hits that a list lacked |
| P28 | held | no status was wrong; **broken** once by no answer for 15 s |
| P33 | **broken** twice by a standard rule that said `lagging` | **broken** in five clusters, for up to 46 s |
| P1 to P7, P10, P13 to P21, P23, P24, P27, P29, P36, P37, P39 to P41, P49, P50, P53, P62 | held; no power loss was tried | held; no power loss was tried |
| P9, P30, P31, P35, P44, P45, P55, P58 | held in the parts that these faults reach | the same |
| P38, P43, P98, P100, P101, P105 | not checked | held in part |
| all others | not checked | not checked |

Beside check 9, two more testers attacked the clients, the connectors and the operator's procedures, and others then attacked the fixes. They broke P8, P10, P13, P14, P26 to P28, P30, P31, P41, P46, P47, P53, P54 and P63.
Each of those bugs has [its own file](README.md#bugs).

**Check 10** came after most of those fixes, with a load average of 45 on 32 cores. No acknowledged event was lost, and no alert was missed, false or double. Four small fixes followed it.

| no. | check 10, at acb6f98 |
| --- | --- |
| P11 | **broken**: 1,232 late, by up to 43 s in the two storms, and else 14 s |
| P12 | **broken**: 2,506 late, by up to 46 s in the two storms, and else by seconds |
| P26 | **broken** eight times by no list for up to 75 s |
| P28 | **broken** once by [a probability that lacked the newest event](key-status-and-a-fast-site.md), and three times by no answer for over 10 s, in a storm in which the checker itself stalled for 7 s |
| P29 | **broken** once, by [two windows that stayed listed](window-listed-by-the-last-owner.md). That has been fixed since |
| P33 | **broken** in three clusters, by standard rules that lagged by up to 27 s |
| the others that checks 8 and 9 cover | held |

**A long run** of one cluster at 90684e9 (seed 7402) lasted 92 minutes, with 4.2 million events and five rounds of kills, pauses, and old or empty disks, so that events expired and logs were trimmed.
No acknowledged event of the last hour was lost or changed, and no alert was missed, double or wrong in its probability. Its four cores were starved by other work, so the senders fell up to 11 minutes behind,
healthy sites were named, and thousands of alerts were late. It says nothing about deadlines. The log got 11 `gap` records from its 66th minute on, although no site was cut off and no match was missed.
We have not traced those. [One cause of such gaps](listing-under-a-backlog.md) has been fixed since.

**A second long run** at 4dc107a (seed 7502) had five cores to itself on the same busy machine. It lasted 92 minutes, with 4.1 million events, 68,366 alerts and 76 faults of nodes, with cuts between them.
The log got no `gap`. No acknowledged event of the last hour was lost or changed, and no alert was missed, double or wrong in its probability. 96 alerts were late, and the slowest took 5.6 s.
In its first minutes, and again for about eight minutes, the senders fell up to 71 s behind, which broke the check's limit on acknowledgements. We have not traced that. The traffic ended before the last two faults.

## Check 11

It ran once, on seven cores. No acknowledged event was lost, and no alert was missed, false or double. Later changes to the lookups, the snapshots and the backpressure are not covered.
Three things disturbed it, so its delays can't be compared with those of earlier checks:

- Other work, including the trials below, kept the cores full (6.7 of 7, at a load average of about 90) in the first four clusters. The control without faults was late too. After that 3.3 to 3.8 were busy.
- The whole machine froze four times, for 15 to 21 s, with its monotonic clock. Cluster time then [stays behind](time-that-the-coordinators-lost.md).
- From the third cluster to the seventh, the wall clock gained 5 ms a second on the monotonic one. The design assumes 0.05. The check takes the wall clock for the truth, and the error of `shift` grew at just that rate.

Delays are counted from when an alert was due, without the freezes.

| cluster | disturbed by | P11: late, worst | P12: late, worst | P26: longest without a list | P33: rules that lagged |
| --- | --- | --- | --- | --- | --- |
| no faults | load | 114, 1.1 s | | | |
| takeovers in a cut | load | 131, 6.4 s | 596, 6.0 s | 16 s | 3 |
| a second cut | load, freeze | 219, 85 s | 208, 6.7 s | 16 s | 3 |
| the same, `central` | load, freeze, drift | 478, 11.5 s | 11, 10.6 s | 27 s, with the freeze | 3 |
| a cut after a takeover | freeze, drift | | | | |
| leaders together | drift | 9, 0.3 s | | | |
| takeovers in a storm | freeze, drift | 58, 0.8 s | 276, 8.2 s | 38 s with the freeze, and 20 s | 3 |
| blackouts | drift | | | | |
| changes of rules in a storm | | 4, 6.5 s | 60, 3.7 s | 18 s | 1 |
| disks, late events, random faults, restores | | | | | |

The alerts that were 85 s late missed the 4 s between a takeover and a second cut. They were then rightly held, as the two sites were not back together until the end.
The changes of rules in a storm were undisturbed, so P11, P12, P26 and P33 are still **broken** by lateness. The control also broke P6, with 412 ms, and the freezes broke P7 eight times.

The check reports these violations of safety too:

| no. | count | when |
| --- | --- | --- |
| P36 | 16,322 | only with the drift, or after a freeze |
| P35 | 81 | only after a freeze |
| P28 | 436 | only after a freeze. In each, the window's `end` lags the wall clock, and the probability is right for that window |
| P2, P4, P37 | 4, 4, 5 | only after the first freeze: sites saved batches that were too old by the wall clock, and which the check expected them to refuse |
| P15, P29 | 5, 2 | a healthy site was named, within 8 s of the end of a freeze. We have not traced those |

### Changed tests

Every test and checker that differs from the release's was read, up to 8d5f8cd. None was run against a broken product to prove its strictness. Those not named here are as strict as before, or follow a change in the changelog.

| test | finding |
| --- | --- |
| `SharedWorkersTest` | Two cases had been weakened. The few keys that must not pause a rule no longer waited, which has been mended. A cheap rule got any number of deferred turns; those are now bounded, but the backlog beside it only waits for pulls. |
| `SharedWorkersTest`, `PostponedBacklogTest` | Looser [by design](obligations-and-scheduler.md#tests-that-changed): under a tenth of a backlog, where it was none. |
| `LostSiteLogTest`, `LogWitnessesTest` | Each expected failure became an easier case, in which a client sends `Last-Seen`, and is strict about that. A rollback without such a client still goes unnoticed, and is no longer a test that is expected to fail. |
| `PartitionBacklogTest`, `SiteQuotaTest`, `SiteSnapshotTest` | The first is stricter. The second follows the new accounting with the same figures. The third counts pages as they arrive, with the same limits. |
| `DeadlineCheck` | It has one new excuse, for a window that an event without one of the rule's columns holds. That was too wide and has been narrowed. It now asks the engine's `PartialTest`, so it shares any mistake of that, and `HeldCheck` does not demand the hold. |
| `ConsoleAfterARestoreTest` | Its made-up search now hands the console the record from before the gap, so it proves less. |
| `Trial` | The two older kinds of random rule get a third of the tries each, where they got half. |
| `InvestigationTest` | It is new since the release. Its limit of 350 ms was raised to 400 when the rounds changed. |

### The new features, tried by hand

On two sites, these gave right answers or clear refusals: lists through a cut, the death of a coordinator in an upload and the restart of a cut-off site; search, counts and export; an investigation of 4,200 events in pages;
nine puts that raced with one `If-Match`, of which one won; files of rules with a mistake, and incomplete sets of changes; 15 odd or repeated files for `send`; and made-up or misplaced values of `Last-Seen`.
No rollback was tried. On one site, a rolling upgrade from the release worked, and `insitu upgrade` refused while a node was old or down.

| found | state |
| --- | --- |
| `lists put` refuses what `lists show --entries` prints if `add` has listed a text such as `3.85911E+11`, so the steps after a restore fail for that list. It exits with 1, where 2 is documented | open |
| An export did not guard a formula that follows a semicolon in a key | fixed since |
| `rules put` of two rules without their stream did not name the cause | fixed since |

We suspected that `saved_at` stands still after a site restarts while no coordinator runs. It does not, in this build or the release. With the members' `clock` files deleted, it went on running, but further behind.

## Check 12

It ran once, as two halves side by side, on eight cores each. No acknowledged event was lost, no alert was missed, false or double, and no other promise of safety was broken.
P11, P12, P26 and P33 are still **broken** by lateness. Two later changes are not covered: 9226a27, to what a later rule waits for at level 8, and 71875a7, to the detours after a takeover.

The halves kept 4.2 and 4.7 of their cores busy on average, and at times all eight. Other work kept 13 of the machine's other 16 cores busy, at a load average of 62, and at most 111.
The machine did not freeze, and its wall clock did not drift. Delays are counted from when an alert was due.

| cluster | P11: late, worst | P12: late, worst | P26: times without a list | P33: rules that lagged | P11 and P12 in check 11 |
| --- | --- | --- | --- | --- | --- |
| leaders together | 7, 0.3 s | | | | 9 and 0 |
| takeovers in a storm | 1, 31.7 s | 2, 1.4 s | | | 58 and 276 |
| changes of rules in a storm | 62, 15.5 s | 348, 24.8 s | 12 s and 36 s | 2 | 4 and 60 |
| random faults | 12, 2.4 s | 3, 0.1 s | | | none |
| the other nine | | | | | 942 and 815 |
| all | 82 | 353 | 2 | 2 | 1,013 and 1,151 |

Check 11 was disturbed in most clusters, so the fall in the totals does not measure the product. Its changes of rules were undisturbed, and far better than these.
To tell the seed from the code, we ran that cluster with seed 9303 on two older builds, once each, side by side on the same cores:

| build | P11 | P12 | longest without a list | rules that lagged |
| --- | --- | --- | --- | --- |
| 0.1.0 | 77, 29.4 s | 95, 24.8 s | 64 s | 0 |
| 13a6be9 | 18, 7.7 s | 188, 31.7 s | 43 s | 3 |
| d5f2c54 | 62, 15.5 s | 348, 24.8 s | 36 s | 2 |

So this seed is hard for all three. The newest has twice as many late alerts as either, and one run each can't show whether that is chance.
The seed replaces `premium_roaming` during a cut, 5 s before a takeover. For the next 50 s, through two more takeovers, the owners log that keys wait for processor time, with nearly seven of the eight cores busy.

The alert that was 31.7 s late seems to have been held, and not slow. Its phone had made one call of 76 s to the hot number at a site that was then cut off. That call is irrelevant to `probe_then_pump`,
and the other sites had a hit without it. But `hot_number` does not read `duration`, and [an event that lacks a rule's columns holds that rule's windows](sent-events-hold-every-rule.md).
A key with the same history was late in the changes of rules, under 13a6be9 too. We inferred this from the events and the times, and did not see what was pushed.

### Tests changed since 13a6be9

They were read up to 71875a7, and none was run against a broken product. Where a class went with its tests, we compared mostly the names of the cases.
Those not named here are as strict as before, or follow a change in the changelog.

| test | finding |
| --- | --- |
| `PausedKeyTest`, `FloodingKeyTest`, `PagedKeyTest` | They had been eased for a design under which a flooded key's later match waited while all disks were full. That weakened P11. The design was taken back, and the tests are unchanged. |
| `SnapshotTest` | It had come to compare only the position of the sent events. It now compares the windows that they hold too. |
| `SentEventHoldsItsWindowTest` | Two new cases are expected to fail. They show that at feature level 8, P25 is weaker than in 0.1.0. |
| `SiteQuotaTest` | Looser: the bound on all sites together is now tested only for sites that keep to their credit. The bound on one site that ignores it stays. |
| `KnownEventsTest`, `SentKeysTest` | They went with their classes. By their names, no cases of `SentLogTest` bound the heap or the reads of the store as those did. |
| `TruthCheck` | A long rule's exhibit may lack columns that the rule does not read, once it is over 67 minutes old. That is narrow, and documented. |
| `LongerWindowTest`, `LargeBacklogTest`, `PendingTest`, `ShardProgressTest` | Their timing or workload changed, so that they still reach the state that they are about. Their limits did not. |
| `GoldenFoldersTest` | It first waits until the site is heard. The comparisons are the same. |
| `Trial` | The older kinds of random rule lose about a third of their tries to joins and pairs. |

### Joins, long windows, backtests and files, tried by hand

At bcc2481, none of these gave a loss or a wrong answer.

| tried | result |
| --- | --- |
| Five rules on two sites, on up to three streams and 31 days, with 5,616 events in gzip, a third of them late. Faults: emptied disks, cuts, the death of a site with all coordinators, and new columns during a cut | The keys and ends of all 1,797 alerts were the reference's. Probabilities were not compared. |
| Backtests of those rules | The counts were the reference's. |
| Nine versions of a rule with `FROM NOW` and `SEVERITY`, and a shadow, through a promotion, rollbacks, a deletion and the same faults | Each version's alerts were those of a separate count. |
| `send --watch --rejects` on files that grew, were rotated or truncated, in gzip and UTF-16, with two kills of the sender and one of a member | 44,682 rows were saved once, and 445 set aside once. |
| 6,000 random bodies in CSV and JSON, against the parser of 0.1.0 | They differ only where `time` is `null`, which is now allowed. |
| Four new ordeals with long windows, from seed 960000093030 | All promises held. Twelve had not ended within the 200 s that we first gave them. |

The real cluster ran for eight minutes, so no event was left only in an archive. Only the ordeals cover that.

## Check 13

It ran once at 8d3ff27, as three groups side by side, on eight cores each. Two fixes followed, to a lagging rule's pace and to what a gateway logs. There was time to repeat five clusters after them, at dd26f7e.
In neither run was an acknowledged event lost, an alert missed, false or double, or another promise of safety broken. P11, P12, P26 and P33 are still **broken** by lateness. Delays are counted from when an alert was due.

| cluster | commit | P11: late, worst | P12: late, worst | P26: times without a list, longest | P33: rules that lagged |
| --- | --- | --- | --- | --- | --- |
| leaders together | 8d3ff27 | 6, 0.3 s | | | |
| takeovers in a storm | 8d3ff27 | | 2, 1.0 s | | |
| | dd26f7e | | 16, 1.0 s | 2, 22 s | |
| changes of rules in a storm | 8d3ff27 | 5, 0.5 s | 81, 8.3 s | 3, 28 s | 2 |
| | dd26f7e | 14, 11.1 s | 50, 7.2 s | 3, 30 s | 2 |
| random faults | 8d3ff27 | 1, 0.2 s | 1, 0.04 s | 1, 12 s | |
| | dd26f7e | | | 1, 14 s | |
| the other nine | 8d3ff27 | | | | |
| takeovers in a cut, and a second cut | dd26f7e | | | | |

One run each can't show whether the second was worse by chance. The seed differs from that of check 12, so the totals do not compare the builds.

| also run at 8d3ff27 | result |
| --- | --- |
| Upgrades from 0.1.0, at once and rolling | Both held. |
| Costly clients at 1.4 times the usual size, on eight cores | P30 is **broken**. Beside slow readers, 3 of 67 other alerts took up to 2.6 s. Beside a flood of alerts, 5 of 119 took up to 3.4 s. Costly verdicts delayed none. |
| Twenty cases of users' files and requests | Nineteen held. The one for Kafka's OAuth login names classes that have moved, and does not compile. A copy with today's names and constructor logged in. |
| Two simulated hours at 40 sites, with no fault | P13 is **broken**: a `STRICT` rule logged 112 `gap` records. Its 8 alerts were the reference's. [A fix](needless-gap-after-a-rescan.md) came after the clusters had run. The rules without `SETTLE` gave the reference's 352 alerts, and no gap. |
| Ordeals 970000000634 and 970000000620, which were known to fail | The first broke P25 and P12, and the second P29. The fix to the gateway is for that P25; we did not run the seed after it. |

### Tests changed since cbb1e94

They were read up to dd26f7e, and none was run against a broken product. Those not named here are as strict as before or stricter, or follow a change in the changelog. Of the fakes and harnesses, only the assertions were compared.

| test | finding |
| --- | --- |
| `CreditsTest` | Its case for held windows had stopped running at the newest level. That was mended. |
| `OrdealTest` | Two seeds for `SETTLE` had been replaced. Both passed, and they are back. |
| `PagedKeyTest` | Two faults strike within 150 ms of the flood, where it was 1 s, since the alert now comes sooner. Both cases still assert that it is not out yet, and keep every check. |
| `SentEventHoldsItsWindowTest` | A call that its duration rules out no longer holds a window. One that may count still must. |
| `ShardProgressTest` | It follows the new order of replays, and checks more. |
| `LagStatusCheck`, `ListingCheck` | They are unchanged for rules without `SETTLE`. With it, nothing checks a pending window's `at_least`, and only true hits must be listed, which is less than P26. |
| `SlowSiteTest` | It is new, and three cases are expected to fail. They passed while a site that was 1.2 s late was left out when a hit waited. That also named a site with no fault, against P15, and was rightly taken back. |
| `Replay` | Under `central`, the log's copies of events count as upkeep. That makes the baseline harder to beat, but under the other plans the same bytes count as records. |

### `SETTLE`, filters, cases, backups and tokens, tried by hand

These ran on real clusters of two or three sites, on three cores, at builds from 84ed490 to 3fec8e0. None lost an alert or gave a wrong one, but for the restore below.

| tried | result |
| --- | --- |
| Eight rules with `SETTLE` from 0 to an hour, and rules for travel, distinct values and pairs. Five runs had 83,000 events, with ties, late events and missing values. Rules were put and replaced. Coordinators and sites were killed and paused, also during cuts | All 14,573 alerts agreed with a separate enumeration of the possible worlds, in key, end, `as_of` and probability, and none was missed. Which hit of a `QUIET` span came first was not checked. With so few cores, deadlines were not judged. |
| 27 pauses of a coordinator or a member, of 0.2 to 2 s, at round trips of 150 ms | No alert named a site. |
| One key with 12,000 uncertain events, under twenty rules | 240 alerts of other keys came within 0.6 s of falling due. |
| Through those faults: 135 comments, 45 races of three with one `If-Match`, 27 tokens and 12 backups | Each comment was there once, and each race had one winner. Every node refused just the revoked tokens. The audit trail had a record for each comment and each winner. |
| Nine kinds of token on 23 calls, bad bodies, four damaged backups, and renewed certificates with two restarts | All were as documented. OpenID Connect was not tried. |
| A restore into a new cluster under load | Every alert was there once, and every case had its count. |
| A restore after all coordinators lost their disks | Revoked tokens stayed revoked. For 14 of 2,649 alerts, another hit of the `QUIET` span had been alerted, so they stay only in the backup. That is now documented. |

| found | state |
| --- | --- |
| After a restore, a case counted both alerts of such a span, and a key's alerts were in two cases if its new one had been touched | fixed, and tried again |
| A restore of an older backup makes a list look changed, so a newer backup's is not put back | open |
| A `POST /v1/tokens` that is repeated after a lost answer adds a second token, whose secret nobody has | open |

## Check 14

The 13 clusters ran once at 77dac3d, as three groups side by side, on eight cores each. No acknowledged event was lost, no alert was missed, false or double, and no other promise of safety was broken.
P11, P12, P26 and P33 are still **broken** by lateness. Delays are counted from when an alert was due.

| cluster | P11: late, worst | P12: late, worst | P26: times without a list, longest | P33: rules that lagged |
| --- | --- | --- | --- | --- |
| leaders together | 9, 0.7 s | | | |
| takeovers in a storm | | 1, 0.1 s | 2, 20 s | 2 |
| changes of rules in a storm | 99, 19.9 s | 598, 25.5 s | 2, 40 s | 2 |
| the other ten | | | | |

The changes of rules were worse than in any of checks 11 to 13. But the seed is new, and other work took about eight of 24 cores as the two storms began, and three of eight during the leaders' faults. So this does not compare the builds.

| also run at 77dac3d | result |
| --- | --- |
| 2.1 million phones on one core of a coordinator | All four cases held. The slowest alert took 1.5 s, and loads took 9 and 11 s. |
| Ten minutes of kills, pauses, cuts and old or empty disks | All held. Of 6,845 records, the slowest alert took 1.5 s. |
| Upgrades from 0.1.0, at once and rolling | Both held. |
| Six of 19 kinds of costly client, at 1.4 times the usual size | P30 is **broken**. Beside slow readers, 1 of 66 other alerts took 2.5 s. Beside a flood of alerts, and some other work, 1 of 107 took 2.1 s. The other four held. |
| Twenty cases of users' files and requests | Nineteen held. The one for Kafka's OAuth login still names a class that has moved. |

One later change is not covered: 50f40eb, by which a rule's later version waits for an earlier one's work.

Of 58 scripts that reproduce old bugs, 32 ran to their end, at 0d47441, 55d90a1 or 77dac3d. There were no cores for the rest. Eleven more reproducers are patches, which name classes that have moved.

| scripts | result |
| --- | --- |
| 27 | They held. |
| An old list of sites, an old flood, and a rotten file of alerts | Each ran out of time on about one core. Each held when it was run again, on a later build and more cores. |
| A reboot of the coordinators | It still gives a needless `gap`. |
| Long values before a takeover | It stopped at a 503, where it expects a receipt or a refusal, so it showed nothing. |
### One cluster for 103 minutes

Four sites and three locations of one coordinator each took 2.8 million events, under 20 rules and two shadows, and raised about 98,000 alerts. Rules changed every five minutes, and some events came 59 minutes late.
There were 76 kills, 13 pauses, 25 cuts, seven emptied disks and two old ones. They included the death of whole sites and of all coordinators. The record was held against exact evaluators that share no code with the product.

| minutes | build | level | cores for all nodes and clients |
| --- | --- | --- | --- |
| 0 to 52 | b7ddacb | 10 | 3, shared with other checks |
| 52 to 67 | one node at a time to 55d90a1 | 10 | the same |
| 72, and 77 | one coordinator, then all three at once, to d98efa6 | 10 | the same |
| 90 to 93 | one node at a time to 77dac3d | 10, then 11 | 8, shared |
| 93 to 103 | 77dac3d | 11 | 5 |

A first cluster with six coordinators was too large for three cores, and was given up after ten minutes.

| promise | result |
| --- | --- |
| P10, P14, P28, P83, P84 | **Broken in minutes 59 to 77, with 55d90a1.** Four alerts under `SETTLE` were false, three others had too low a probability, two were missed for good, and five statuses were too low. None was wrong before or after. |
| P7, P11, P12, P23, P26, P28, P33 | **Broken** by lateness. Of 74,290 alerts on calls, 32,469 were late, and one of another rule came after 56 minutes. On 77dac3d, 476 were late, by up to 11.7 s. |
| P15, P29 | **Broken** 24 and 40 times in minutes 13 to 27, mostly while a second cluster shared the cores. |
| P31, P50 | Three nodes took over 90 s to be ready. Two were short of processor time. The third, on d98efa6, got no further in six minutes beside two on 55d90a1. The unreleased link format 19 had changed between those builds. |
| P40 | Six windows that were dated ahead were alerted by a version that was replaced before their end. [That is documented](../docs/command-line.md), and less than the promise. |
| P13 | It held, as every `gap` was for a span over an hour old. But slow loads led to gaps that named a site with no fault. |
| P1 to P5, P17, P19, P25 | They held. All 12 members served every call of their last 79 minutes unchanged, and 648,000 had expired. |
| P80 to P84, P89 | But for the first row, 23,936 alerts agreed with an enumeration of the possible worlds, through 807 edits of a list. In 244, an event was saved over 79 minutes before. |
| P86 to P88 | They held in 592 searches, 1,079 investigations and 26 exact backtests, but that `min_probability=1` once gave a record of 0.9999999999999999. Four backtests said that they were not exact. |
| P90 to P96 | They held for 382 comments, 382 races, 24,448 rows of a folder, 271 probes of tokens, nine backups and the upgrade. One backup was restored into a new cluster, with all 15,078 records. |

In the six wrong alerts that we looked into, a new owner lacked old events of one site. That fits the bug that 0ac8280 mended: a site's terms came before its events, and were taken to stand for them.
After that fix, 731 and 634 statuses of the long rule were all right. But no later load was as long, so this run does not prove the fix.

From minute 6 to 65, takeovers came faster than loads ended, with under a core for the owner. Each load had more to replay than the last, and the alerts of keys that had fallen silent waited for it.

| watched | result |
| --- | --- |
| open files | Level: at most 134 for a member, and 240 for a coordinator. |
| a member's live heap | It grew from 45 MB to 93 MB by minute 88, and had 97 MB ten minutes later. |
| a member's disk | At most 70 MB. The trim marker had moved, but no segment of 8 MB was yet old enough to go, so P99 is not shown for it. |
| a coordinator's disk | Its log was trimmed. Two ended with 260 MB. The third had 467 MB, as it kept the snapshot from which it was rebuilt beside a newer one. |
| a standby coordinator's live heap | 34 to 50 MB, but 312 MB on 77dac3d, 95 s after it gave up its shards. It held 2.6 million places of `SentIndex`. We have not traced that. |

P85, promotions, `FROM NOW`, the 2 s of P80 and going back to an old build were not checked.

### Tests changed since b7ddacb

They were read up to 6f4924d, and none was run against a broken product. No limit, timing, workload or seed of a fault test was eased. Those not named here gained cases, assertions or the tag `slow`, or follow a renaming.

| test | finding |
| --- | --- |
| `ScanTest` | It demands all pushes after two passes, which is stricter. Its first pass now starts from the beginning, and the case runs only at level 11. |
| `ReceivedPushes` | An event counts as sent at any coordinator. That is stricter for P25, and also excuses the wait of a window that holds one. |
| `FlinkTrial` | Looser, for Flink alone: its alerts need no evidence. |
| `PackedPartTest` | Slightly narrower: no value is empty any more. |
| `FilterPlannerTest`, `QuestionPaceTest` | Each expects another result, by design, and is as tight. |
| `LogTrafficModel` | It counts fewer answers to heartbeats and commits, following a change of the product. That lowers simulated upkeep. |
| `CaseOverTwoColumnsTest` | It became `CaseOverUncertainColumnsTest`, which keeps its case. |

## Check 15

The clusters ran once at 0eeda325, one after another on eight cores, with the new seed 9631. Other work loaded the machine's other cores.
None of the 13 clusters lost, doubled or falsified anything, and nine kept every promise. Of the hostile clients, three of 19 ran: slow readers (2.04 s) and a flood of alerts (3.4 s) still **break** P30.
P11, P12, P26 and P33 are still **broken** by lateness. Delays are counted from when an alert was due.

| cluster | P11: late, worst | P12: late, worst | P26: times without a list, longest | P33: rules that lagged |
| --- | --- | --- | --- | --- |
| leaders together | 9, 0.4 s | | | |
| takeovers in a storm | | | | 3 |
| changes of rules in a storm | 142, 40.2 s | 314, 30.5 s | 1, 56 s | 3 |
| random faults | 3, 0.03 s | | | |

The changes of rules had fewer late alerts than in check 14, but longer delays. 0.4.0 was not run on this seed, so this does not compare the builds.

| also run | result |
| --- | --- |
| Upgrades from 0.1.0 at once, and from 0.4.0 rolling | Both held. |
| Five rules with `SETTLE` of 0 to 80 s at three sites, on four cores. Three keys had 20 events a second, a few of them late. The coordinators were killed seven times and paused twice, in turn | All 780 alerts agreed with a separate evaluator in key, end, `as_of` and probability. None was missed or double. The slowest came 1.0 s after its `as_of`. Loads were short, as there were few keys. |
| 70 uncertain sums of 25 large amounts of both signs, with thresholds just under their probabilities, but at least 0.01 | Each verdict agreed with an enumeration of all worlds, and each probability within 5e-14. |
| 1,941 pairs of long rules, of which one may inherit the other's claims | In five, the same events weigh more under the heir. `ImpliedFilter.weighsAtMost` overlooks that a filter of several bounds has no groups. After `COUNT(DISTINCT n) >= 20`, events of 0.25 weigh 1.8 under `COUNT(DISTINCT n) >= 500 OR (COUNT(DISTINCT n) >= 20 AND MAX(m) > 2)`. The ceiling still bounds the distinct values, so we expect no missed alert, but ran no cluster. |

Then 45957cf3 took back two savings of bytes at the sites. At 6bd04e16, the rolling upgrade held again, and so did the run with `SETTLE`, on new events and with 508 alerts. Nothing else was repeated.

Starved sites, a leader's stalled disk, the deletion of a sent snapshot and a window that falls due during a long load were not tried on real nodes.

### Tests changed since 1e0f6229

They were read up to 0eeda325, and none was run against a broken product. No limit, timing, workload or seed of an existing test was eased. Three cases that were expected to fail must now pass.

| test | finding |
| --- | --- |
| `OrdealTest` | Three new cases are expected to fail, [for promises other than time](new-seeds.md). One has three seeds, and stops at the first that fails. All new cases allow late alerts. |
| `Ordeal` | The new family of takeovers ends with 225 s of calm, where the others keep 75 s. |
| `ReleasedEntriesTest` | Three cases became one, which also covers format 11. |

## Check 16

The clusters ran once at 6137d9e0, two at a time on eight cores each, with the new seed 9747. Other work loaded the machine's other cores.
None of the 13 clusters lost, doubled or falsified anything, and eight kept every promise. P7, P11, P12, P26 and P33 were **broken** by lateness. Delays are counted from when an alert was due.

| cluster | P11: late, worst | P12: late, worst | P26: times without a list, longest | P33: rules that lagged |
| --- | --- | --- | --- | --- |
| a second cut, under `central` | | | 1, 13 s | |
| leaders together | 11, 0.5 s | | | |
| takeovers in a storm | | 52, 5.2 s | 1, 61 s | 2 |
| changes of rules in a storm | 265, 4.9 s | 737, 35.1 s | 2, 49 s | 2 |
| random faults | 21, 1.5 s | 1, 0.4 s | | |

During the changes of rules, one batch took 5.1 s to be saved with a majority of its site up (P7).

That is worse than check 15, so three clusters also ran once on other builds, with the same seed.
**The machine's load average fell from about 45 to 30 or less meanwhile, so these runs can't tell the builds from the machine.**

| build | takeovers in a storm | a second cut, under `central` | changes of rules |
| --- | --- | --- | --- |
| 3624783a, before the fixes | 6 late, by up to 1.6 s; no list for 14 s | all held | not run |
| a81c033c, with all but [those for storms](long-rounds-in-a-storm.md) | none late; always a list | all held | 75 late for P11, by up to 32 s; 731 for P12, by up to 37 s; no list for 60 s |
| 49733604, with only those for storms, on a nearly idle machine | 3 late, by up to 0.7 s; always a list | not run | not run |

b39dbbde then took the changes for storms back, which leaves the Java code of a81c033c. Only those three clusters ran on that, and all below ran at 6137d9e0.

| also run | result |
| --- | --- |
| Upgrades from 0.1.0 at once, and from 0.4.0 rolling | Both held. |
| A coordinator's core with about 2 million keys | All four cases held. The slowest alert took 1.6 s, and loads took 9 and 12 s. |
| Seven of the 19 hostile clients, at a scale of 1.4 | Slow readers (3.0 s) and a flood of alerts (3.5 s) still **break** P30. A key near its threshold, a giant key, two sums, a crowded rule and the coordinators' deaths in turn held. The other twelve were not run, among them the costly verdicts. |
| A long rule was deleted and put again, once with a takeover, and edited and changed back. Events came in between. A pattern was put after 9,000 events of its common step | All 451 alerts agreed with a separate evaluator. |
| 100 late matches of one key under `QUIET`, without and with a takeover | All were right, and the last was raised after 0.8 and 1.4 s. |
| A site saved bursts of 600 events for 40 keys, and was cut off. Half of the bursts had one event that two further rules read. Another site then completed a match of those rules for each key. It ran under two plans, without and with a takeover | Every window with such an event was held, and all 320 matches were right in the end. But [needless holds](needless-holds.md) still **break** P11: with a takeover, the bursts of the last 7 s held their keys until the site returned. Without one, only the last did, and under `adaptive` nine more keys had their alerts after 4 or 11 s. |
| Four rules with lists, on 3,000 events with many outcomes of probability 0 | `reference` and `simulate` both agreed with a separate evaluator on all 4,243 alerts. |
| The ordeal's seed 960710010007 with `--apart`, in which an earlier build had shown an exhibit twice or outside its window | It passed. That fits [the archived event that counted twice](archived-event-counted-twice.md), but we did not trace it. |

An archived event that is sent again, the gaps after a cut of over an hour, and the two fixes to `unheard` were not tried on real nodes. Nothing ran at the full size.

### Tests changed since 3624783a

They were read up to 6137d9e0, and none was run against a broken product. No limit, timing, workload or seed of an existing test was eased. Four runs of the ordeal that were expected to fail must now pass.

| test | finding |
| --- | --- |
| The reference's `Lists` | As strict as before. A list's hidden answer now names outcomes of probability 0 too, as a site's does. No world has those, and exhibits are still compared exactly. |
| `RescanGapTest` | It has a second site now, and looks only at the gaps of the first, as before. |
| `OrdealTest` | One of three seeds is still expected to fail, now in a case of its own. |
