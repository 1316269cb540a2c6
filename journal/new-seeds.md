# A campaign of new seeds

Only about 400 seeds of the ordeal had been run on recent code. We wanted 3,000, from all families and half with `--apart`, and reached about 1,800.
Most ran on 0.4.0 (1e0f6229), and the rest on 34565ea8. About 1% broke a promise other than time, and about 6% were late, with `--apart` nearly as often as without.
Half of those have tiny limits, wide events or broken links. We [traced late ones afterwards](needless-holds.md).

A second campaign ran 520 seeds on 67a6915a, from the families of the whole language, lists, two streams, long windows and `SETTLE`. Two broke a promise other than time (960710010032a and 960710010007a), and 17 were only late.

A third ran 337 seeds of all families, over a third of them mixed, on four builds between 4e2ad85c and 13258cde. Two broke a promise other than time ([2000800000095](late-replay-said-live.md) and [2000800001073a](ordeal-mixes-features.md#what-the-first-seeds-showed)), and 71 were only late. We did not trace those.

A fourth ran 510 seeds of all families on fb39cede, and 47 mixed ones with the first two of the fixes below. Of the 557, 93 were only late, and twelve were flagged for more.

| seeds | what we found |
| --- | --- |
| 2000800010104, 2000800010050 | Two bugs, both mended: a false revision after a removal, and a needless hold behind which a later hit was alerted. |
| 950800010024, 2000800010076, 2000800010301 | Needless gaps while a rule stood still. The cause of the first two is mended. The third was not run again. |
| 2000800010041, 2000800010145, 2000800020045 | The open bug of [a lost event that was dated ahead](losses-that-look-like-restarts.md). |
| 2000800010063, 2000800010367a | They end before their loads do, under tiny limits. With 20 minutes of calm no match is missed. |
| 980800010390a, 2000800020068 | Two open bugs: [a rule that stays `live`](late-replay-said-live.md), and [a revision that lacks a step](revision-that-lacks-a-step.md). |

A seed takes about 14 s of a core. The profile is flat: half is the coordinators' polls, and the checker is 7%. Runs that simulate hours take 100 s. Java 25 was no faster than 17.

| seeds (`a` is `--apart`) | what the checker says | what we found |
| --- | --- | --- |
| 950610000565a | An alert leaves out a healthy site. | **Mended.** A standby noted that the site had missed a rule, and never heard that it caught up. As an owner it held the site's lag against its *last* return. It now keeps the return that the note is for. |
| 960610010217a, 960610020233 | A site keeps an event that its ceiling does not admit. | **Mended.** A rescan [overlooked a pattern's weightless step](ceilings-after-a-catch-up.md). |
| 970610010129a, 960710010032a | A summary counts an event too many. | **Mended.** [An archived event counted twice](archived-event-counted-twice.md), which could also raise a false alert. |
| 1610020154 | A pending window's probability is too high. | Not traced. The seed passes on 3dad93ce, but nothing was changed for it, so the bug probably remains. |
| 960610000313, 960610001193, 970610010017a, 960620000143, 960620000019 | An exhibit is no real event. | **The checker was wrong.** A site's answer to a list's test names a branch of `CASE` that has probability 0, and the reference's did not. No user sees that column, and no verdict depends on that branch. The reference now names it too, and the comparison is as exact as before. Changing the sites would have been worse: archives hold the old answers, and an event that two builds push differently [counts twice](archived-event-counted-twice.md). |
| 300610000211, 300610000553a, 300610001469a, 300610010110 | A match has no alert. | Given 500 s of calm in place of 75, the first two are only late. All have tiny limits. |
| 40610000263 | A status names a site after its fault. | **Mended.** A gateway went deaf while its only site changed its leader, and gave the site up. That stopped the probes which would have shown whose fault it was, until the recheck at 9 s. A gateway that has given up all of its sites now has them probed for the first 3 s. Moving every recheck there mended the seed too, but we feared needless takeovers after short cuts, and did not measure that. |
| 900610020065a | A status names a healthy site. | **Mended.** Its probes waited about 0.3 s behind a list's pieces, on a detour. Each acknowledgement by the leader now spares the site for 200 ms, which is less than probes take to find it silent. The queue itself remains. |
| 900610000442 | A status names a site after its fault. | A takeover names it for 0.4 s. The new location's links had probably broken in an earlier cut, and the simulator redials only when it next sends. The site's flapping had ended 6.6 s before, and it took 0.44 s to answer the new owner. |
| 40610000469a, 100610020173a | The pending list lacks an overdue verdict. | **Mended.** A flooding key was listed once it had waited 1 s at its owner. But its windows were over 3 s old when that wait began, in the first after a takeover. A round trip is now enough if they are 2 s old. |
| 970610000608 | A needless `gap`. | **Mended.** While a rule lagged, a lead woke from a pause and settled the sites. For those that it took for away, it repeated the settled beat but dropped the first open one. So the next owner took long judged events for expired. Both are now repeated. |
| 960610010137 | A needless `gap`. | **Mended.** A key that waits only for a site gets no turns, so its note of when it was last safe from expiry was minutes old. Another site returned and lagged for a rule, and that lag counted as just as old. It now counts from its own beginning. A rescan of such a key had the same flaw (`RescanGapTest`). |

## Takeovers faster than loads

The wrong answer that 0ac82808 mended had shown only on real clusters. So the seeds from 980,000,000,000 on have scans in parts of 32 to 256 bytes, an outage of all
coordinators for 30 to 55 s, and then a takeover every 5 to 27 s. **With that fix taken out, 52 such seeds still gave no wrong answer,** so the family does not yet reach that bug.
It needs thousands of keys, which [`LongLoadTest`](full-size-takeovers.md#the-probe-a-retry-storm-and-wrong-answers) has. Every match got its alert by the end of the calm. We did not measure the progress between takeovers.

## Before 0.8.0

We ran 242 seeds, where we had aimed at 2,000. On a machine that other work kept full, a mixed seed took 20 to 130 s. Six of them simulate hours, and none ran with a hot standby.
The first 123 ran before the fixes, 30 on a part of them, and 89 on all but the last.

| seeds | what the checker says | what we found |
| --- | --- | --- |
| 2000900000034, 044 and 069 | A revision lacks a step, or its last event. | **Mended:** [two bugs, and one of the checker](revision-that-lacks-a-step.md). |
| 2000900000111 | An alert under `SETTLE` counts too few events. | Not traced. It passes since [lost events that were dated ahead](lost-events-dated-ahead.md) are allowed for. |
| 2000900000005 | A later hit is alerted in place of an earlier one. | [The checker was wrong](needless-holds.md#missing-values-and-rules-on-several-streams), and a push lacked a value that it could have had. |
| 2000902000077 | An evaluation has an event twice. | **Mended.** After a power loss the coordinators' clock was 3 s behind, so the gateway noted an earlier beat than the site had reported. The clock caught up, and a late copy of the site's greeting then looked like a site that had gone back in time. So a report was read again. A restatement followed, and no alert was wrong. For 2 s after such a beat, no greeting takes the stream back (`SiteGatewayTest`). |
| 2000900000091 | A status names a site after its fault. | The site had lost disks while the coordinators were down, so its gateway dropped its reports until the log had the loss. In that time the probers' first answers were late, and it was given up. A site that waits only for the log is now spared (`SiteGatewayTest`). |
| 2000901000007 | Matches have no alert. | It has tiny limits, and its replay was still under way when the run ended. We did not run it for longer. |

## After the last three open seeds

Those were [a refused alert that its successor had counted on](refused-forerunner.md), [a hold that only a list could lift](needless-holds.md#lists-choices-and-joins), and [a wait that only the standby had](gaps-for-nothing.md).

We then ran 395 new seeds, again far short of 2,000: 82 with the second of those fixes just made, 177 on aabf8bb8f and 136 on 6fd3cd8aa. They were drawn from all families but the late streams, with and without the standby's faults, slow sites, actions, tables and small allowances.
Seven in eight of those that simulate hours were left out. 351 broke no promise, and 42 were only late, which we did not trace. At idle priority on a full machine, eight threads had ended no seed in 19 minutes.
**No new seed with late streams ended.** One takes about ten minutes of a core, and its profile is flat.

| seeds | what the checker says | what we found |
| --- | --- | --- |
| 10000300004110078a, 20970004120062a | Matches have no alert. | Both have tiny limits, and end before their loads do. With 600 and 500 s of calm, no match is missed. |
| 10010001000009205, which is not of this campaign | An alert leaves out a healthy site. | **Open.** The site came back while the log had no majority, and the active team rested. When that went on 6 s later, it alerted before it had asked the site again. The site's backlog was indeed missing. |

A last batch on 6b9288ee8 ended 89 more seeds, of which eight were only late. Seed 100300004140039 has tiny limits too, and misses no match with 600 s of calm.
