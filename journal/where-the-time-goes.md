# Where the time goes at the full size

## The questions
The rig plays a third of the phones at most, and its 400 sites share a few cores, so it can't show how long real sites take to report, or which of them come last. Nor has the standby run at the full size. So we ask many machines:

1. Of an alert's delay at a storm's peak, how much is waiting for the beat, for the last site, for pulls, for a core and for the log?
2. Are alerts on time when the active location is lost at that peak, and later a single coordinator? How long does the next standby's copy of 30 million phones take?
3. What does the standby's feed cost on the wire?

Sites of one member can answer all three. A few small machines rehearse the commands first.

## The method
400 sites on 33 machines, and three locations of three coordinators with 8 cores and 8 GB each: 330 virtual cores. Only `s3` had three members. Each member had a line of 1 Mbit/s, and ran without the optimizing compiler.
The locations were 80 ms apart. Half of the sites were 40, 80 and 150 ms from them, and the other half 150, 80 and 40. One site was cut off from second 46.

    ./insitu field run $HERE --start … --seed 73 --storm mixed --storm-at 20 --hot-at 720 --seconds 840 --frauds 300 \
      --kill 645=s3 --kill 660=active-location --kill 780=active-last --down 20

The job is a stream, so its unit is one alert, and its machines finish once in each beat. Coordinators now time the waits (`insitu_phase_seconds`), and the field test reads `/proc` for every machine and thread.
A phase's figure is the upper edge of its bucket. Each gateway times its own third of the sites, so the last of all 400 is somewhat later than shown. The machines are virtual, and their hosts took 12 to 15% of the sites' time on average.

## The first try: a buffer that the rig can't show
We stopped it after three minutes. The standby lost all its shards 2.5 s into the cold start, and the copy that followed ran at 0.65 MB a second for each owner. No shard was whole after a minute, so another standby was chosen, and began anew.

We blamed the copy's pace, which had sunk to its floor, and restarted the standbys with a floor eight times as high. That gave 1.2 MB a second. Then `ss` showed the connection limited by its send buffer for 90% of the time.
All distant links had the 32 kB that suit a site's line, and that also bounds what is in flight. The rig's shaper is a proxy on the same machine, which acknowledges at once, so no rig could show it.
Between locations the kernel now sizes the buffer, and the limit on unsent bytes still keeps a backlog out of it (d54cd1c01). The copy then ran at about 4.5 MB a second for each owner. The simulator keeps the small window, so it errs on the slow side.

## The table (d54cd1c01)
This is the storm's peak with no fault but the absent site, seconds 620 to 640: 2 million events, 210 alerts and 2,450 pulls a second. The active location was 80 ms from all sites.

| phase | the limit, and how it is counted | half | 90% | the last, or the slowest 1% | the last ones were last because |
| --- | --- | --- | --- | --- | --- |
| the event waits for its beat | 250 ms, half a beat. A shorter beat costs bytes. | 250, derived | 450 | 500 | |
| the sites' reports arrive | 40 ms, one way | 100 | 200 | **500** in the median beat, 1,250 in the slowest 1% | a slower machine: the three sites that were last in 30% of the beats shared one that lost 59% of its time |
| a pull, if one is needed | 80 ms, a round trip | 100 | 125 | 250 | not traced |
| the log commits | 80 ms, a round trip | **250** | 300 | 500 | not traced; it was 125 ms under the first active location at a third of the load |
| **from the acknowledgement to a reader** | **450 ms**, their sum | **1,071** | | 2,357 | waiting for the last site |

| where the machines' time went | computing | kernel and network | disk | taken by the host | idle |
| --- | --- | --- | --- | --- | --- |
| the sites' | 23% | 9% | 2.5% | 15.5% | 50% |
| the coordinators' | 24% | 6% | 0.1% | 9.5% | 61% |

| cores | running | waiting for a core | of those running |
| --- | --- | --- | --- |
| the active team, of 24 | 9.8 | 5.7 | shards 5.3, links 1.1, codecs 0.7, control 0.6, the log 0.6 |
| the standby, of 24 | 6.9 | 2.8 | shards 3.5, the log 0.8 |
| all members, of 258 | 69 | 93 | their core threads 35 (16 early in the storm), HTTP 13.5, their logs 7.3 |

The typical alert takes 2.4 times the limit. Machines mostly wait, so coordination comes first: the long tail of the reports is 300 ms of the 620 that are lost, and the commit 170.
All work comes in one burst after each beat, which is why threads queue on machines that are half idle.

| wire bytes per 1,000 events | on the lines | between locations |
| --- | --- | --- |
| seconds 220 to 540 | 190: headers 85, pushes 72, claims 28 | 242: blocks 114, the feed 104, headers 22 |
| the peak | 507: headers 277, pushes 172, pulls 28, claims 23 | 778: blocks 302, the feed 227, plainly coded entries 161, headers 55 |

All 1.69 billion events were checked, and no alert was missed, false or repeated. Of 43,172 records, 786 were late:

| when | late | slowest |
| --- | --- | --- |
| the active location dies at the peak, and the standby is promoted in 0.68 s | 381 | 6.2 s |
| a teammate dies, at about half that load | 0 | 1.5 s |
| a teammate stands still, as we start a profiler in it | 1 | 2.0 s |
| the cold start | 45 | 2.6 s |
| the rest, in bursts. In the two largest, sites were behind or silent for seconds; we did not trace the others. | 359 | 3.2 s |

Sites on starved machines were also named, which the checker counts as 719 alerts and 1,068 statuses. The next standby's copy was 860 MB, and took 64 s. The run, its first try and the rehearsal took 159 core-hours.

## The second run: questions
Since then alerts go without slow sites, the log's leader stays in the active team, sites tighten claims unasked, the feed names its pushes, and evaluation is cheaper. On the same machines:

1. What has each phase gained at the peak, and what is the bottleneck now?
2. Does the standby stay warm through the cold start, and how soon is the next one warm?
3. Is any alert late with four slow sites, when a site's leader, a coordinator and then the active location die?

    ./insitu field run $HERE --start … --seed 79 --storm mixed --storm-at 20 --hot-at 700 --seconds 810 --frauds 300 \
      --kill 642=s3 --kill 652=active-first --kill 742=active-location --down 20 \
      --slow s40:1000:640:760,s41:2000:640:760,s42:3500:640:760,s43:5000:640:760

At second 200 we handed over to the middle location, so that the peak can be compared.

## The second run (d05a677be): quick, and then without a majority
Until the first kill, 2 of about 23,000 alerts were late. The same 20 s of the peak:

| phase, ms: half, 90%, slowest 1% | the limit | d54cd1c01 | d05a677be |
| --- | --- | --- | --- |
| the sites' reports arrive | 40 | 100, 200, 500 | 75, 150, 300 |
| the last of them, by beat | 40 | 500, 800, 1,250 | 350, 500, 700 |
| a pull | 80 | 100, 125, 250 | 100, 125, 200 |
| a commit | 80 | 250, 300, 500 | 150, 200, 350 |
| **an alert: half, slowest 1%** | **450** | 1,071, 2,357 | **785, 1,244** |
| pulls a second | | 2,450 | 810 |
| cores running: active, standby, members | | 9.8, 6.9, 69 | 5.1, 3.7, 60 |
| the sites' machines: computing, kernel and network, disk, taken, idle | | 23, 9, 2.5, 15.5, 50% | 21, 7, 1.7, 11.6, 59% |
| the coordinators' | | 24, 6, 0.1, 9.5, 61% | 13, 5, 0.1, 11.9, 71% |
| wire bytes per 1,000 events: on the lines, between locations | | 507, 778 | 245, 388 |

The typical alert takes 1.7 times the limit. The hosts were kinder this time, so the quicker reports are not our gain. The last reports again came from machines that lost half of their time.
Many changes went in together; their own entries say what each gains.

The coordinator that died at second 652 had led the log, and **it never caught up.** The third location's voter won the election, and kept the entries that it had missed. Two seconds after it was back, that leader handed over to the active team's voter.
Only a leader put its snapshots off, so the new one had trimmed those entries, and sent its whole store at about 5 MB a second. We infer this from the handover's time and the uncoded bytes. The first run could not show it, since its leader never died.
When the active location died at second 742, the log had no majority until that was back, and the takeover that followed was cold. The calls ended before it had recovered, so the checker counted 3,234 matches without an alert, and 2,113 late alerts.

Now every voter keeps entries while another is away (47bfd4a37), and a leader hands over only when nobody needs its entries (1446d0843). The checker also found four repeated revisions in those minutes, which was a bug of its own.

## The third run: question
In the second, a voter that was killed never caught up, so the next loss left the log without a majority. Now that every voter keeps entries for an absent one, does the same schedule hold?

## The third run (735695cff)
The command and the seed were the same. The voter caught up in 21 s, and no match was left without an alert.
The peak repeated the second run: the last report came by 300 ms in the median beat, a commit took 150 ms, and an alert 796 ms, or 1,254 ms for the slowest 1%. The three runs took 387 core-hours.

The lead's death at the peak made 9 alerts late, where it had been 166. But the location's loss 90 s later was partly cold. The old team had been warm again with two members after 27 s.
When its third was ready, 47 s after its death, it was dealt its shards back, and the others dropped them. Its copy had not ended 43 s later, so those shards were loaded from the sites, and 977 alerts were late.

## What stood in the way then
| | the measurement | what might mend it |
| --- | --- | --- |
| A member that returns makes a warm standby cold. | 39 s in the first run, and over 43 s in the third | Let the teammates keep a shard until the newcomer has it, and let it copy from them, within the location. |
| Slow sites and the hot number together triple the shards' work. | 9.5 cores in seconds 700 to 740, against 2.8 just after the sites became slow, and 4.7 in the second run | Not traced. Profile the rig with `--slow` and `--hot-at`. |
| The cold start costs the standby some shards, in every run. | 2.5 to 3 s after the first calls: all of them before the feed was made quicker, and a third or two thirds since | Not traced. It is by member, so suspect its quota or its teammates' outboxes. |
| The last report comes 200 ms after the typical one. | Its machine had lost a third to a half of its time. | Only machines of our own can show what is left of that. |
| A commit takes two round trips' time. | 150 ms, against 80 | Not traced. |
| The log's blocks cost almost twice the pushes. | 262 of 597 bytes at the peak | [One durable copy at the standby](naming-relayed-pushes.md). |

## The fourth run: question
A returning member now copies from its teammates, the third location is spared the sites' events, and slow sites cost less. Does the same schedule now keep every promise, and what has each phase gained?
The sites get 40 machines instead of 32, since starved ones hid the coordinators' share of the late alerts.

## The fourth run (812f31e5d)
The seed was 83, and from second 200 the western location was active, which is 150 ms from half of the sites. The earlier runs had the middle one, so this peak's waits are longer by design.

| at the peak: half, 90%, slowest 1%, in ms | the limit | 812f31e5d | the last ones were last because |
| --- | --- | --- | --- |
| the sites' reports arrive | 75 for the far half | 125, 175, 400 | |
| the last of them, by beat | 75 | 500, 700, 1,000 | Half of the time it was a site of one machine, whose host took 54% of its time. |
| a pull | 150 | 100, 175, 300 | |
| a commit | 80 | 150, 200, 300 | |
| **an alert: half, slowest 1%** | **555** | 946, 1,288 | waiting for that machine |
| cores running in the active team | | 4.9, of which shards 1.6 | |
| the sites' machines: computing, kernel and network, disk, taken, idle | | 18, 6, 1.6, 10, 65% | |
| wire bytes per 1,000 events: on the lines, between locations | | 257, 276 | |

| seconds | | bytes per 1,000 events | of those, on sites' lines | alerts p50 / max | late |
| --- | --- | --- | --- | --- | --- |
| 0 to 10 | cold start | 2,435 | 1,428 | 1,068 / 1,617 ms | 0 |
| 10 to 20 | | 1,597 | 673 | 670 / 1,249 ms | 0 |
| 20 to 60 | a `mixed` storm sets in | 718 | 359 | 639 / 1,289 ms | 0 |
| 60 to 200 | | 344 | 173 | 933 / **2,214 ms** | 2 |
| 200 to 220 | a planned handover | 329 | 180 | 875 / 1,276 ms | 0 |
| 220 to 540 | | 272 | 147 | 826 / **2,044 ms** | 1 |
| 540 to 600 | its windows fill | 309 | 162 | 866 / 1,722 ms | 0 |
| 600 to 620 | | 422 | 214 | 932 / 1,718 ms | 0 |
| 620 to 640 | its peak | 532 | 257 | 946 / **2,279 ms** | 1 |
| 640 to 650 | four sites are 1 to 5 s slow for two minutes, and a site's leader dies | 532 | 260 | 934 / 1,511 ms | 0 |
| 650 to 660 | the active lead dies, and the standby takes over | 1,104 | 317 | 1,249 / **3,504 ms** | 239 |
| 660 to 700 | that coordinator returns | 1,961 | 252 | 1,129 / **2,188 ms** | 2 |
| 700 to 740 | 100,000 phones dial one number | 1,235 | 187 | 948 / **2,002 ms** | 1 |
| 740 to 750 | the active location dies | 3,619 | 254 | 1,067 / **2,027 ms** | 1 |
| 750 to 760 | the next standby is copied | 7,349 | 204 | 1,038 / 1,662 ms | 0 |
| 760 to 810 | | 1,388 | 201 | 914 / 1,767 ms | 0 |

No alert was missed, false or double, and 247 of 41,598 records were late. The cold start made none late, and the location's loss one, by 27 ms. **But the lead's death made 239 late, by up to 1.5 s,** where it had been 85.
The standby then took 64 s to be warm. Slow sites with the hot number no longer triple the shards' work: they took 2.2 cores.

## The fifth run: question
Does the lead's death at the peak still make alerts late, and what do gathered requests save? The middle location is active at the peak, as in the first three runs.

## The fifth run (77f7990e4): it collapsed
The seed was 84. Until second 650 it was like the fourth: 312 bytes per 1,000 events in the steady storm, and 522 at the peak, of which 249 were on the lines. Gathered requests cut the peak's headers there only from 87 to 77.
The steady blocks cost 93 bytes and not 67, so the third voter was probably not spared all the time. The peak took 6.7 cores and not 4.9, on hosts that took 12% of the coordinators' time.

| second | what the meters and logs show |
| --- | --- |
| 652 | The lead dies, and the standby is promoted in 0.2 s. |
| 650 to 680 | The slowest tenth of commits take 0.6 to 1.25 s. The old team's copy runs at 3 to 4.5 MB a second, where it was 1.8, and its mirrors take 0.5 MB a second of entries. Blocks get into the log more slowly than pushes come. |
| about 665 | Sites begin to refuse batches. |
| 674 | The standby is warm, after 22 s. It was 64 s in the fourth run. |
| 687 | A member of the active team drops out, with no long collection. The standby is promoted. |
| 706 to 719 | The two teams take over from each other four times, and the last finds its shards cold. |
| 742 | The active location dies, with no standby. The load has not ended when the senders give up. |

## What stood in the way after it
| | the measurement | what might mend it |
| --- | --- | --- |
| After a voter's death at the peak, the log is too slow for the blocks and the alerts together. | 239 late alerts in the fourth run, and refused batches in the fifth | Not traced. Suspect the spared voter's catching up, the mirrors of the dead lead, and a copy that takes the same links and threads. |
| Teams that are short of processor time take over from each other. | five promotions in 32 s | A team that was just demoted for a stall should not count as a better choice. |
| The lines carry too much at the peak. | 249 to 257 bytes, against a target of 180. Pushes are 140. | |

The fourth and fifth runs should be repeated side by side on like machines, since one of each can't tell the build from the hosts.

## The sixth run: question
Does the collapse repeat, and what does the log wait for after the lead's death? A second build beside it would double the cost and still not say why, so this run repeats the fifth with more meters instead.
Each coordinator has a profiler from its start, and its metrics, its connections and the round trips to the others are read every second.

## The sixth run (e09a2ea1f): no collapse, and three causes
The seed was 85. The first lead's host took 40% of its time. The standby fell behind in the cold start, in which sites needed up to 16 s to acknowledge a batch, and 236 alerts were late then.
From second 60 to the first kill, none of 22,000 alerts was late. The steady storm cost 265 bytes per 1,000 events (146 on the lines), and its peak 495 (233).

| second | what the meters show | late alerts |
| --- | --- | --- |
| 652 | The lead dies, and commits take 240 ms for three seconds. | 10, by up to 0.2 s |
| 742 | The active location dies. The log's new leader is the first lead, with a JVM that is 70 s old, on its starved host. Commits take 2.6 s, and then 1.4 s, for 10 s in all. The round trips between the machines stay as they were. | 9 |
| 742 to 802 | The next standby gets none of the 64 shards. | |
| 760 | The slow sites recover, and all 64 shards of the warm team begin to load, for over 40 s. | 1,189, by up to 20 s |

The load had not ended with the run, so the checker counts three matches of its last seconds as missed. None was false or repeated. The run took 138 core-hours.
We first blamed the spared voter for the slow commits, but it was needed for a majority after both deaths. [The log's threads were short of cores.](a-log-short-of-cores.md)
We also misread second 760. It was the end of two sites' slowness, and they had [owed a whole scan](left-out-at-a-promotion.md) since the first promotion.

## The seventh run: questions
Since the sixth, a site that is left out at a promotion owes no scan, the log's threads run ahead of the shards, and a team that is merely behind keeps its work.

1. Does the location's loss now leave commits quick, the shards warm and the next standby copying?
2. What is left of the late alerts and the named sites when the hosts take less? We start a few machines too many, let all compute for some seconds, and keep those that got the most done.

## The seventh run (ab3724bfe): 19 late
The seed was 86, and the machines were the better 50 of 66. That choice did not last: at the peak, two of the sites' machines lost half of their time again.
No alert was missed, false or double, and 19 of 41,040 records were late. Twelve came between seconds 620 and 650, before any coordinator had died. The lead's death made seven late, by up to 0.23 s, and the location's loss none.
The next standby was warm after 24 and 26 s. The steady storm cost 260 bytes per 1,000 events (144 on the lines), and its peak 445 (231). Sites with no planned fault were named 4,850 times by alerts, and 27 times by statuses.
The promoted teams had cores to spare this time, so the run does not show what the threads' priority gains.

## A calm run: question
What do ordinary calls cost on the wire with the standby, once the windows are full, and does a run with no fault keep every promise? A claim's cost depends on the number of phones, so a smaller run can't tell.

## The calm run (92751a06c)
It cost 85 bytes per 1,000 events, against a target of 65, and 59 without a standby. The lines carry 51: headers 24, claims 23 and pushes 3. The feed pays each claim again, 24 of the 34 between locations, and that is the whole miss.
The active team used 0.94 cores. No alert was late, but slow machines' sites were named even here.

## The eighth run: question
The brief's sites save each event on two machines, and no run with a standby has had three members at every site. Does the seventh run's schedule hold with them, and what do their links add to the bytes? That needs twice the machines for the sites.

## The eighth run (6fd3cd8aa): 36 late
[Its table is in the manual.](../docs/field-test.md#at-the-full-size) Three members add 5 to 7 bytes per 1,000 events on the lines, nearly all headers. The western location was active at the peak, so half of the sites were 150 ms away.

| at the peak: half, 90%, slowest 1%, in ms | the limit | 6fd3cd8aa | the last ones were last because |
| --- | --- | --- | --- |
| the sites' reports arrive | 75 for the far half | 125, 175, 300 | |
| the last of them, by beat | 75 | 350, 600, 1,000 | In 38% of the beats it was one of three sites whose leaders shared a machine that lost 45% of its time. |
| a pull | 150 | 100, 200, 250 | |
| a commit | 80 | 150, 250, 400 | not traced |
| **an alert: half, slowest 1%** | **555** | 915, 1,337 | waiting for that machine |
| cores running: active, members | | 5.4, 150 | |
| the sites' machines: computing, kernel and network, disk, taken, idle | | 20, 9, 1.8, 6, 63% | |
| wire bytes per 1,000 events: on the lines, between locations | | 238, 218 | |

The typical alert takes 1.65 times the limit. The log stayed quick through both deaths, with 99% of the commits under 0.35 and 0.6 s, and nothing flapped or went cold.
Runs six to eight, the calm run and the large carrier's two took 820 core-hours.

## What stands in the way now
| | the measurement | what might mend it |
| --- | --- | --- |
| Single alerts are late, mostly in the minute after the lead's death. | 30 of the 36, by up to 1.2 s, while the slowest 1% stayed near 2.0 and 1.3 s | We did not trace them one by one. A match waits for a slow site that has a part in it, and the checker excuses only the planned ones. Let the report say which sites each late match had, and how slow those were. |
| Sites with no planned fault are named. | 22,020 times. Of the six that the report prints, five are those three sites. | Only machines of our own can show how much of that is ours. |
| The standby falls over 5 s behind in a burst. | for 9 s of the cold start, and for 4 to 6 s when the hot number sets in, in both runs | Not traced. |
| The lines carry too much. | 149 and 238 bytes, against targets of 120 and 180. Pushes are 76 and 134. | |
