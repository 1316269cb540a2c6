# The independent check

Our own history checker shares its authors' blind spots. So `tools/promise-check` was written from
the promises and the documents alone, without reading the code, with an evaluator of its own. Its
`PROMISES.md` lists what it checks. The evaluator agrees with enumerated worlds, and the checker
catches all 37 doctored records of its tests.

## The setting

Everything here was measured. Four sites of three members and three coordinators each had a virtual
machine with 2 cores; the recorder had one with 4 and was never harmed. Round trips between sites and
coordinators, and among coordinators, were 20 to 150 ms. The recorder's own links had no added delay.
Each site got 1,500 innocent events a second, from 200,000 callers to 300,000 numbers in all, each
with a score above 0. Beside them came six planted stories a second and a hot number every 45 s.
Each coordinator was asked for its pending windows and for one key twice a second. Times below count
from the start of the faults, which lasted ten minutes in each run.

| | run 1, commit 4acb0e2 | run 2, commit b0f180f |
| --- | --- | --- |
| faults | 36, mostly one at a time | 38, often overlapping |
| events saved | 4.24 million | 3.93 million |
| acknowledged batches lost, changed or doubled | 0 of 82,800 | 0 of 76,800 |
| acknowledgement p99, worst site, no member down | 26 ms | 70 ms |
| longest pause in saving for one failed member | 620 ms | 601 ms |
| records with a wrong probability, or doubled | 0 of 2,761 | 0 of 1,843 |
| matches with no alert by the end | 0 of 2,735 | **481 of 2,255** |
| alerts that were late | **702**, after up to 71 s | **1,399**, after up to 444 s |
| sites wrongly named as unheard | **1** | **706** |
| revisions that were owed and missing | 0 of 22 | **94 of 158** |
| corrected times over 250 ms off | **6,612 of 51,951** | **1,129 of 48,162** |

The faults were power loss with unsynced writes dropped (a member, a site, all coordinators, and in
run 2 everything), kills, pauses, empty and old disks, slow disks, clock steps of 4 to 12 s while
running and before restarts, and cuts: whole, one-way, flapping, partial, and of a coordinator.

Neither run lost an event or gave a wrong probability. Both broke other promises.

## What was broken in runs 1 and 2

1. **A takeover stopped all alerts, and for longer as the run went on.** With one coordinator lost,
   the log was silent for 3.5 s at 32 s, 4.9 s at 80 s, 14 s at 292 s and 21 s at 360 s of run 1. In
   run 2 one was silent from 70 s until the successor was killed at 134 s. The successor logs that it
   judges, while its own `/ready` says that no team does. That the delay grows with the number of
   keys is a guess.
2. **One takeover never finished.** After a pause of the judge at 537 s of run 2, the successor was
   still in that state more than four minutes later, with no fault in force. The other two answered
   that they were ready and all rules live. About 330 of the missed matches are from around then.
3. **Sites that were back stayed unheard.** Two sites were cut off from 120 to 135 s of run 2, and
   the judge was killed at 134 s. Their links were up within 2 s, but they were called unreachable
   until 368 s and 479 s.
4. **About 150 matches were missed before that final stall** in run 2, while later ones were alerted.
   Many had events that came very late. Their cause was not isolated from 1 to 3.
5. **A coordinator's core stalled for a minute** in run 2, in tasks of over 2 s. Its log names the
   counting of probabilities and the listing of pending windows, so the recorder's polling may have
   set it off.
6. **A restarted member kept a clock 300 to 590 ms ahead** for the rest of run 1. Run 2 did not show
   that. There, a site that lost power while cut off, and came back with its wall clocks changed, saved times
   16 s behind the others until the cut ended.
7. **A successor forgot what had been known.** It alerted, with a site unheard, on windows in which an
   earlier alert shows that site's event: 2 in run 1 and 10 in run 2. During takeovers, the list of
   pending windows was served without the windows that were waiting.
8. **A rule named the second of two cut sites after about 4.5 s**, once, during the stall of 1.

## Run 3, after the first fixes

Commit 4aa79f3 got the first seven minutes of run 2's faults, with the same rates and limits, on
fresh machines. Its traffic had another seed, 3 for run 2's 2. The load went on for four minutes after the last fault. No thread dumps were taken;
six nodes were asked for their metrics every 2 s.

| | run 3, commit 4aa79f3 |
| --- | --- |
| faults | 24, often overlapping |
| events saved | 4.06 million |
| acknowledged batches lost, changed or doubled | 0 of 79,200 |
| acknowledgement p99, worst site, no member down | 19 ms |
| longest pause in saving for one failed member | 649 ms |
| records with a wrong probability, or doubled | 0 of 2,539 |
| matches with no alert by the end | 0 of 2,519 |
| alerts that were late | **35**, after up to 8.9 s |
| sites wrongly named as unheard | 0 of 126 |
| revisions that were owed and missing | 0 of 19 |
| corrected times over 250 ms off | **1,065 of 49,714** |

Findings 3, 4, 5 and 8 did not recur, nor did the short pending lists of 7 or the restarted member's
clock of 6. Every takeover finished. But the faults that led to 2 came after the seventh minute, so they
were not repeated, and neither were the coordinators' old and empty disks or the power loss of everything.

Three things were still broken.

1. **Takeovers made 35 alerts late.** Three losses of the judge delayed 13 alerts, to between 2 and 3.4 s.
   The other 22 took up to 8.9 s, when a coordinator that was not judging lost all that it sent, from 335 s.
   The judge was unharmed and led the log, yet at 341 s it gave way to the third coordinator, which had
   held no keys 4 s before and needed until 349 s to gather 268,000. Why it gave way is not known.
2. **A site that lost power while cut off lost the cluster's time**, as in 6. It came back with wall clocks
   2 s ahead. Its `saved_at` stood still from 225 to 238 s and then ran 13 s behind until the cut ended at
   280 s, which put 1,662 batches out of bounds. Senders' corrected times were up to 2 s off. Within about a
   second of the cut's end both were right again.
3. **A successor passed over a known event once**, as in 7. The judge was killed at 134 s, a second before
   two sites came back. At 138 s its successor alerted with one of them unheard, although an alert from
   before the cut shows that site's event in the window. The revision followed 0.6 s later.

## Run 4, all of run 2 again

Commit 1e776a5 got all of run 2's faults, with run 2's seed, load and limits, on fresh machines. One
thing differed: each node could send only 6 Mbit/s between sites and coordinators. Of 37 checks, 30
held and 7 were broken.

| | run 4, commit 1e776a5 |
| --- | --- |
| faults | 38, often overlapping |
| events saved | 3.93 million |
| acknowledged batches lost, changed or doubled | 0 of 76,800 |
| acknowledgement p99, worst site, no member down | 26 ms |
| longest pause in saving for one failed member | 607 ms |
| records with a wrong probability, or doubled | 0 of 2,402 |
| matches with no alert by the end | 0 of 2,375 |
| alerts that were late | **1**, after 2.4 s |
| sites wrongly named as unheard | 0 of 177 |
| verdicts that should have waited for a site | **4 of 174** |
| revisions that were owed and missing | 0 of 26 |
| batches saved outside the cluster's time | **3,684 of 76,800** |
| corrected times over 250 ms off | **2,040 of 48,063** |

No takeover made an alert late, and none stuck: both pauses of the judge near the end were followed
by a successor. Old and empty disks and the power loss of everything lost nothing. That is one run,
so it doesn't show that the stall of run 2 can't recur.

1. **A site that lost power while cut off lost the cluster's time again,** as in run 3: 13 s behind
   until the cut ended, with 1,669 batches and 1,067 corrected times out of bounds.
2. **After the power loss of everything, the sites disagreed about the time.** Two began to save 13 and
   15 s behind, and within seconds all went on 9 s ahead, where two coordinators' wall clocks had been
   set. The check counts 2 jumps, 2,015 batches and 973 corrected times. The batches had been sent
   during the outage or just after it, and some may be counted only because the cluster's time moved
   while they waited.
3. **A new judge passed over known events,** twice at 251 s, just after the judge lost power during a cut,
   and twice at 509 s, when all had restarted and one site was not yet heard. Each alert had that site
   unheard although the window was known to hold its event, and each was revised on its return. At
   251 s one answer also lacked a pending window.
4. **One alert took 2,387 ms,** at 304 s, while all three disks of its only site were held to 20
   operations a second.
5. **One status still named a site as pending** at 510 s, 3.5 s after two of its members were ready
   again and 0.4 s after the third.

## Run 5, with packet loss

Commit e9b657d remembers cluster time and pending windows, and sends routine messages as datagrams. It
got all of run 2's faults with run 4's load and limits, and seed 5. The faults began with the load, and
not half a minute into it. Then for 130 s packets between sites and coordinators were lost, doubled and
reordered: 1% of each for 30 s, and 2% after that. Near the end of this a site was cut off for 10 s, and
then the judge was killed. The loss excused nothing. Two checks were new, `P9` and `P10`. Of 39, 36 held.

| | run 5, commit e9b657d |
| --- | --- |
| faults | 40, often overlapping, and the packet loss |
| events saved | 4.67 million |
| acknowledged batches lost, changed or doubled | 0 of 91,200 |
| acknowledgement p99, worst site, no member down | 53 ms |
| longest pause in saving for one failed member | 703 ms |
| records with a wrong probability, or doubled | 0 of 3,061 |
| matches with no alert by the end | 0 of 3,033 |
| alerts that were late | **10**, by up to 555 ms |
| under packet loss: late alerts, and the slowest | 0 of 530; 1,535 ms |
| sites wrongly named as unheard | 0 of 185, but see 2 |
| verdicts that should have waited for a site | 0 of 172 |
| answers that had dropped a pending hit | 0 of 12,948 |
| revisions that were owed and missing | 0 of 28 |
| batches saved outside the cluster's time | 0 of 91,200 |
| corrected times over 250 ms off | 0 of 57,065 |

Run 4's first three findings did not recur. Under packet loss no healthy site was named as unreachable.

1. **Slow disks made two alerts take 2,474 and 2,133 ms,** at 298 and 306 s, as in run 4.
2. **After the power loss of everything, a site that was back stayed unreachable for 5 s.** All its members
   were ready at 509.8 s, and it was named until 514.7 s; two others were named for 1.2 and 2.4 s after
   their return. Eight alerts missed their deadlines, by 1 to 555 ms, and 66 statuses were still pending
   (`P7`). Forty records have that site as `unheard` up to 4.5 s after it was ready. It was then neither
   cut off nor without a leader, and `F4` passes them only because it allows 5 s after a return.
3. **Two hits were listed as waiting for a cut site, and alerted without it** 0.1 to 0.4 s later (`P9`), at
   248 and 711 s. The alerts were right, since that site's events were saved during the cut, and both were
   revised. The listing was wrong: those windows did not wait for it.

Two things were not tried. Datagrams alone were to be dropped at one site, but the machines have neither
`iptables` nor `nft`. And a power loss here kills the programs and drops unsynced writes, but the kernel
and its monotonic clock run on. So the clock results say nothing of a machine that was really off.

## Run 6

Commit 7376167 got run 5's faults, packet loss, load and limits on fresh machines, with seed 6. The checker
was unchanged. Of 39 checks, 36 held. `C4`, `M2` and `P7` were broken.

| | run 6, commit 7376167 |
| --- | --- |
| faults | 40, often overlapping, and the packet loss |
| events saved | 4.67 million |
| acknowledged batches lost, changed or doubled | 0 of 91,200 |
| acknowledgement p99, worst site, no member down | 40 ms |
| longest pause in saving for one failed member | 753 ms |
| records with a wrong probability, or doubled | 0 of 2,917 |
| matches with no alert by the end | 0 of 2,897 |
| alerts that were late | **9**, by up to 715 ms |
| under packet loss: late alerts, and the slowest | 0 of 478; 1,741 ms |
| sites wrongly named as unheard | 0 of 124, but see 3 |
| verdicts that should have waited for a site | 0 of 122 |
| answers that had dropped a pending hit | 0 of 10,909 |
| revisions that were owed and missing | 0 of 18 |
| batches saved outside the cluster's time | 0 of 91,200 |
| corrected times over 250 ms off | **43 of 57,123**, by up to 3.1 s |

Run 5's third finding did not recur (`P9`, 0 of 116). Under packet loss no healthy site was named as unreachable.

1. **A member that woke from a pause saved 43 batches with times 1.0 to 3.1 s too late** (`C4`). This is new,
   and it is a wrong answer, not a slow one. The batches hold 2,214 events. Their site had no majority from 92 to
   104 s: one member was emptied, and the other two were paused in turn. All 43 were saved at about 105 s,
   and each had been sent to the member that woke at 104 s. Each error is the time from one such request until 0.7 to 1 s after the waking.
   So it seems that the member took the wait in its sockets for a clock that was behind; its guard
   [covers 250 ms](sender-clocks.md#delays-of-our-own-making). That is inferred from the clients' record alone.
   Run 5 had the same faults without this, and one run each can't say whether the code or chance made the
   difference. Alerts are checked on the saved times, so the check would not notice a match that these shifts made or hid.
2. **Slow disks made four alerts take 2,135 to 2,715 ms** (`M2`), between 298 and 305 s, as in runs 4 and 5.
3. **After the power loss of everything, five alerts were each 260 ms past their deadline** (`M2`), and 37 of 2,482 statuses
   were still pending (`P7`). Two sites were named until 2.5 and 1.9 s after all their members were ready. Three records have the
   second as `unheard` in that time, which `F4` passes only because it allows 5 s after a return. The judge changed
   at 511 s, six seconds after it began and with no fault in force.

As in run 5, datagrams alone were not dropped, and no machine was really off. HTTP was plain, and each team had one
coordinator, so mirrors and the sharing of keys were not tried. Nor was anything that takes an hour. `PROMISES.md` was
held against the documents again, and now names these and the other promises that the check leaves out.

## Run 7

Commit d55bc78 doubts arrival times for longer after a pause. It got run 6's seed and load, and its faults without the
packet loss. They began 28 s later in the load, so this is no exact replay. Of 39 checks, 36 held. Of 4.06 million events and
2,516 matches, nothing was lost, missed or doubled, and no probability was wrong. `C4` held: none of 49,642 batches was over
182 ms off.

The three broken checks all follow the power loss of everything, after which **one healthy site stayed unheard for 23 s**.
Two alerts name it wrongly (`F4`), 106 were late (`M2`), one by at least 6.7 s, and 34 of 1,417 statuses were pending (`P7`).

The site's members had links to all coordinators within 8 s of their start. The judge's log says that its core stalled 7 and
10 s after it began to judge, and it then lost the role and took it again. Fetching snapshots with cold code on two cores
would fit that, and so would the change of judge in run 6. That guess was wrong: [readers had crowded out the sites' reports](overload.md).

## Runs 8 and 9, on one machine

Each node had a network namespace of its own, so UDP alone could be dropped: for sites and coordinators, one way and both, from a
node's start and later. That broke nothing. Everything was also killed six times, with one site returning late, and judges were paused
again and again. There was no added delay, no real power loss and no clock step. The checker gained three checks (13b776a).

| | run 8, 84d62ba | run 9, 9c3f614 |
| --- | --- | --- |
| cores for the twelve site members | 10, saturated by restarts | 12 |
| events; matches | 4.27 million; 2,754 | 3.72 million; 2,322 |
| lost, missed or doubled | 0 | 0 |
| **false alerts** | **2** | 0 |
| late alerts | 634 | 159 |
| records that named a healthy site | 88 | 4 |

**Two false alerts.** They gave 0.98 where the truth was 0 and 0.01, and their evidence listed one event twice. A cold judge was fetching a
snapshot while the site's leaders deposed each other. A snapshot was known only by the report that follows it, and no leader had managed to
commit one. So two leaders' snapshots had the same name but a different order, and the judge took parts of both. That repeats some
events and leaves out others, so it could have lost an alert too. Parts now carry a hash of their snapshot (1203061). The ordeal's
snapshots seldom need a second part, and its deposed leaders don't stall, which is probably why tens of thousands of seeds missed this.

**Two judges gave the role back and forth for 13 s.** After any stall, a coordinator gave all its peers a fresh start, the dead judge
included. Its last pulse, active and warm, then outranked the cold successor, which had stalled because it was fetching snapshots.
A team now forgets the judge that it replaces (1203061).

**New site leaders stalled and were deposed in turn,** in run 8, with cold code on saturated cores. They were named meanwhile.
See [a site that is slow](overload.md#a-site-that-is-slow), and there also why takeovers after pauses were slow.

In each run one batch, retried after everything had been killed, had its times corrected wrongly by 330 to 350 ms. A member that
has just started has only that request to go by. We left that alone.

## Run 10: run 8 again

At 1203061, with run 8's plan, seed and cores. Of 4.27 million events and 2,753 matches, nothing was lost, missed, false or doubled, and
judges no longer alternated. A probe showed two different snapshots before the same report meeting once, so that does happen. The exact
mixing of run 8 is inferred from its logs, and is held only by a unit test.

Late alerts fell from 634 to 84, the worst 5.1 s overdue. Records that named a healthy site fell from 88 to 13. All 13 followed the return of
everything, when a cold leader on saturated cores spent over 2 s in one task and was deposed. That is not mended. The stack traces point to the
first report after the outage, which must fetch every touched key's window at once. We would next do that in steps.

**A new bug: 29 batches were saved with times 3.2 s off,** up to 8 s after their sender's clock had been set back. Two delayed requests from
just before the step had become the rival estimate. It won 4 s later, on a request that disagreed with it, and was then trusted for 4 s
more. Trust now runs from the last sample that agreed (7f94db6).

## Run 11: the final code, on machines

Commit 7f94db6 got run 7's faults on 16 machines, with real power loss, cuts, slow disks and clock steps, and a new seed. **Of 42 checks, 41
held.** Of 4.06 million events and 2,536 matches, nothing was lost, missed, false or doubled, and no healthy site was named. After all machines
had lost power, alerts resumed 9 s after the coordinators were started.

Two alerts were late (`M2`). One took 2,319 ms while a site's three disks were held to 20 operations a second. The other took 2,130 ms, when
the judge was killed within 0.1 s of its last event. The successor took over in 0.5 s, and the logs don't say why it then needed 1.5 s.

This is one run, and its sites had two cores a member. It does not repeat what run 10 showed on saturated cores.

## Runs 12 to 25: after the rewrite

The coordinator, the replicated log, the alert log, streams, backpressure and the site's filter had all been rewritten. The check
gained `inflict.py`, which aims at leaders and at the active coordinator, and `changing.py`, which adds a column and a rule, replaces
the rule and deletes it, one step every 8 to 15 s on average. This time the checker's author had read parts of the code.

Each run had one machine of eight cores for its whole cluster and its recorder. So the nodes ran without the optimizing compiler, and a busy
node took time from the others. Four sites got 500 innocent events a second each, from 200,000 callers, for eight minutes, with round trips
of 80 ms, except where the table says otherwise. The faults were kills, pauses, empty and old disks, whole and one-way cuts of sites and locations,
flapping, the death of a site, a location or all coordinators, and faults during a cut. No power was lost, and no clock was set.

| run | commit | seed | coordinators | rule changes | also | faults | matches | late | broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 12 | bf5f70a | 8101 | 3 | yes | 7 minutes | 28 | 1,994 | **33**, to 4.4 s | `M2` `M3` `M4` `P5` `P10` `S9` |
| 13 | b1aa4a9 | 8102 | 6 | yes | | 33 | 2,190 | **427**, to 38 s | `M2` `M4` `F4` `F5` `P11` |
| 14 | b1aa4a9 | 8103 | 3 | no | | 35 | 1,875 | 0 | `P5` `P10` |
| 15 | b1aa4a9 | 8104 | 6 | no | | 36 | 1,873 | 0 | none |
| 16 | b1aa4a9 | 8105 | 3 | no | 220 s, only pauses of the active one | 6 | 820 | 0 | none |
| 17 | 2470f51 | 8106 | 3 | yes | | 32 | 2,220 | **15**, to 3.3 s | `M2` |
| 18 | 2470f51 | 8107 | 6 | yes | | 31 | 2,100 | **154**, to 9.1 s | `M2` `P5` `P11` |
| 19 | 2470f51 | 8108 | 3 | no | | 33 | 1,820 | 0 | none |
| 20 | 2470f51 | 8109 | 6 | no | | 36 | 1,791 | 0 | none |
| 21 | 7cf611b | 8110 | 3 | yes | the `central` plan | 25 | 2,258 | **781**, to 53 s | `M2` `M4` `S8` `S9` `S11` `V1` |
| 22 | 7cf611b | 8111 | 3 | no | round trips of 150 ms | 33 | 1,852 | 0 | none |
| 23 | 7cf611b | 8112 | 3 | yes | 60 events a second | 35 | 2,189 | **5**, to 3.9 s | `M2` `V1` |
| 24 | 7cf611b | 8113 | 9 | no | 200 events a second | 34 | 1,790 | 0 | `C4` |
| 25 | 5c3b21e | 8114 | 6 | yes | 10 minutes | 41 | 2,707 | **82**, to 7.7 s | `M2` |

The times are those of the slowest alert that no outage excused. In no run was an acknowledged batch lost, changed or doubled, a match missed or
alerted twice, a probability wrong or a revision missing. Without rule changes no alert was late. With them, some were in every run.

1. **A rule that joins a running lane makes alerts late.** Its own first alerts took up to 9 s, with or without a fault. The slow rules counted distinct
   sites, so that every key had to be looked at again. A takeover in the minutes after such a change was much worse. In run 13, keys waited up to 10 s
   for their turn, the two members of a location took each other for dead again and again, and no alert came for 33 s. A site that was back stayed
   unheard for 18 s. That each successor begins the scan anew is a guess from the code. This was not fixed: in run 25 an added rule's alerts took up to
   7.7 s, a cut of a location delayed others to 3.2 s, and 41 were late after all coordinators had restarted.
2. **A coordinator that is behind refuses a good rule with 400** (`V1`), three times. It had just woken, been cut off or restarted, and did not yet
   know a column that another coordinator had confirmed. A client that believes the documents does not send a 400 again. Commit afbafb5 addresses this,
   after the last run.
3. **The `central` plan with rule changes was overloaded** (run 21). Senders got 429, acknowledgements took 3.1 s at p99, and a restarted coordinator
   needed 52 s to get ready.
4. **151 corrected times were up to 2 ms beyond the 250** (run 24), for 15 s, soon after a coordinator had come back with an empty disk.
5. **Just after a takeover, the list of pending windows lacked known ones** (runs 12 and 14), and **cuts of 7 and 17 s brought `gap` records** (run 12).
   Commits b1384ae and 95dcd7b address these. No needless gap has been seen since. In run 18, with rule changes, hits were missing from the list for 4 s.
6. **One pause of the active coordinator delayed alerts to 4.4 s** in run 12. It was put down to a standby that was not yet warm, which b1384ae speeds up.

The check was wrong twice, and the table has the results after its repair. It first counted 20 missed matches and 47 misplaced alerts in run 12. Their
windows were dated ahead, and the old version of a rule had alerted them before it was replaced. The documents say that the new version judges them, but
a second alert would be worse, so the check now allows it. In run 21 it took a refused change for the end of a version.

### The tests that changed with the rewrite

The ordeal's checker and limits are unchanged, its workload only grew, and `tools/planted-bugs` caught all seven bugs once one was planted anew.
The replicated log's tests of lost entries are as strict as before, and there are more. These are weaker:

- `FloodTest` allows 1.75 times the memory budget where it allowed 1.1, since light sources are now admitted up to a hard limit. Its takeover had been
  cut down to one member. With the whole location killed it fails as it was: the successor admits the flood again, and came to hold 2.4 times its budget.
  A new case checks only that the site is throttled again in the end.
- `CatchUpTest` required that a site with a backlog is not named as unheard after a cut of 2 s. It now requires the opposite, and that no alert waits for it.
- `MirrorLogTest` no longer shows that a voter ignores a stranger's entry, because that guard moved to `AlertLogService`. `MutualTlsTest` checks that a
  stranger is refused, but not why. `StorageTest` no longer damages a marker, and `VoteGateTest` no longer checks the term. `LinkCodecTest` bounds the
  count of records where it was exact. `BatchFormatTest` and `BatchFuzzTest` allow an event 5 s beyond the hour, as sites now do.
- No unit test was found to stand for those of a busy site leader's signs of life, of a restatement that two leaders share, or of an allowance that
  reopens windows. Those of packed keys and of the memory estimate are back, as `KeyStateStoreTest`.

## The project's own checker, changed in 96af406

That commit added `checkWaited`, which is stricter, and `expiredWaiting`, which is a loosening. It excuses
a missing revision if another site with events in the window stayed away past the hour, and has a gap.
That is a fair reading where the window is known to hold that site's event, since it may then get no
verdict. But the promise of a revision has no such exception, and a gap speaks only of missing matches.
The excuse is also wider than that reading. Two histories made by hand fail the old checker and pass
the new one: in one nobody could know of the other site's event, and in the other no coordinator had
failed, so the revision could have been given. A third passes both: any fault at the unheard site, if it
comes over an hour later, excuses a missing revision.

Both holes were closed afterward, in 331b278: see [the ordeal](the-ordeal.md#the-two-missing-revisions).

## The check's own faults

- The first check of run 1 began before the last member was read back, and reported that members
  differ. On the whole record they don't.
- In run 2 old disks were copied back without a sync, so the later power loss damaged two of them.
  Both nodes noticed and rebuilt their logs.
- For three minutes of run 2, thread dumps were taken of a coordinator whenever it knew of no judge. That
  may have lengthened stalls between 335 and 480 s.
- One long stall is counted under several promises, and once for each outage that it overlaps.
