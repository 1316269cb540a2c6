# A large carrier: 1,000 sites and 300 million phones

## The questions
The rig can start 1,000 sites, but their calls fill its cores: with 330,000 events a second on four, all were named within 30 s. So we ask many machines:

1. Do 1,000 real sites and 300 million phones' standing claims fit three coordinators a location, and what do they cost in cores, heap and bytes at 350,000 events a second?
2. What gives way first in a surge to 3 million, with records that are late and repeated, five sites away and ten slow?
3. What do 200 rules cost there?

Sites of one member can answer all three. A few small machines rehearse the commands first.

## The method
1,000 sites on 49 machines, and three locations of three coordinators with 8 cores and 20 GB each: 460 virtual cores. All places were 80 ms apart, and each member had a line of 1 Mbit/s and ran without the optimizing compiler.
The stream had `record INT) UNIQUE (record) LATE UP TO 6 HOURS`, and the rules were the three of the examples. The start is cold, so more than half of the events bring a claim.

    ./insitu field run $HERE --start … --seed 92 --carrier --phones 300000000 --surge 120:140 --late 14400 --repeats \
      --storm mixed --storm-at 0 --hot-at 450 --seconds 150 --frauds 300 --slow s100:1000:50:150,…,s550:4600:50:150

## The first run (276053f1d and the harness): it does not hold
Five sites were cut off at second 100. We did not check the alerts, since the run had collapsed.

| seconds | | active cores: all; shards, codecs, control, links | wire bytes per 1,000 events |
| --- | --- | --- | --- |
| 30 to 60 | 350,000 events a second, and from second 50 ten slow sites | 3.5; 0.75, 0.76, 0.66, 0.61 | 5,800: claims 2,320, their feed 2,350, headers 630, blocks 310, pushes 155 |
| 90 to 100 | a dozen sites of one starved machine were unheard for 3 s at second 76 | **18.4; 14.9**, 0.83, 0.83, 0.96 | 7,700, as pulls rose from 50 to 2,200 a second |
| 120 to 130 | the surge | 14.7; 6.4, **3.3**, 2.0, 1.3 | 3,800 |

Our first reading was wrong twice, and closer looks at the same logs and profiles corrected it:

| what we saw | what we blamed | the cause |
| --- | --- | --- |
| From second 76, scans of all keys were 40% of the shards' samples, and some keys asked all 1,000 sites. | the sites that were unheard just then | At that moment every site's credit for first claims ran out, and it took up an allowance. Each of the 1,000 rises asked for a pass over all keys. |
| After 21 s of the surge a third of the sites were unheard, and at the end 888. | the codecs' threads, at 1.1 cores on each gateway | A teammate's link had only one site's share of the receiver's queue. It carried 40% of its load, overflowed and dropped reports. |
| Claims were four fifths of the bytes, and the feed paid each again. | | Sites waited over a minute before they took an allowance, and late records did not fit in one. |

An earlier try had `--roll-call 10:310`, so 1.35 million events a second. It ran on 10 cores for 30 s, and then collapsed as in the first row. We stopped it, after a profiler that we started in the active team had caused a takeover.
So the standing claims of 300 million phones and the 200 rules were not reached. The two tries and the rehearsal took 92 core-hours.

## The second run: questions
Sites now take a small allowance at once where keys are seldom seen, passes skip the keys that have only standing claims, and a teammate's link has room for all its sites. Does the surge hold, also through a location's loss? And what do 200 rules cost?

## The second run (812f31e5d)
The machines were the same. Five sites were cut off at second 58, and ten were slow from second 30.

    ./insitu field run $HERE --start … --seed 93 --carrier --phones 300000000 --surge 120:200 --late 14400 --repeats \
      --storm ordinary --hot-at 260 --seconds 260 --frauds 30 --kill 170=active-location --down 20 --slow s100:1000:30:260,…

| seconds | | active cores: all, shards | wire bytes per 1,000 events | late alerts; slowest |
| --- | --- | --- | --- | --- |
| 30 to 120 | 350,000 events a second | 2.7, 0.8 | 1,620: the lines' headers 880, claims 300, their feed 320 | 0 of 15; 1.3 s |
| 120 to 170 | the surge | 9.6, 4.8 | 1,440 | 0 of 7; 1.7 s |
| 170 to 200 | the active location dies in it | 11, 5.7 | 1,360 | 4 of 6; 10 s |
| 200 to 260 | after the surge | 14, 9.3 | **12,800: claims 7,300** | 10 of 23; 4.0 s |

A quarter of the keys were checked, and no alert was missed, false or double. But the load did not fall with the surge, and no standby was warm again. Some batches waited up to 109 s for their acknowledgement, and healthy sites were named 1,350 times.

With 200 rules (`insitu rulebooks --print 197 --seed 5` and the examples), 350,000 events a second collapsed within 10 s, with no fault. Pulls and limits went to all sites, at 7 bytes an event. Then the sites pushed 20 bytes an event.
No alert came after second 30, and the median batch waited 25 s.

## The third run: questions
Does the load now fall after a location's loss in the surge? And do 24 rules hold at 350,000 events a second?

## The third run (77f7990e4)
The command was the second's, with seed 95, and the answer to both questions is no.

| seconds | | active cores | bytes per 1,000 events | of those, on sites' lines | slowest alert | late |
| --- | --- | --- | --- | --- | --- | --- |
| 0 to 30 | cold start, 350,000 events a second | 4.5 | 4,143 | 3,134 | 527 ms | 0 |
| 30 to 120 | | 4.1 | 2,383 | 1,757 | 1,956 ms | 0 |
| 120 to 170 | 3 million a second are offered | 7.1 | 879 | 608 | **7,689 ms** | 2 |
| 170 to 200 | the active location dies | 13.1 | 1,274 | 1,045 | **13,621 ms** | 8 |
| 200 to 230 | the surge is over | 10.6 | 9,216 | 6,975 | **9,226 ms** | 5 |
| 230 to 260 | | 12.0 | 11,541 | 8,652 | 1,647 ms | 0 |

Gathered requests cut the surge's headers on the lines from 730 to 330 bytes per 1,000 events. But the steady part cost 2,380 in all, against 1,620, and the surge already had two late alerts before the loss. We have not traced either, and each is one run.

With 24 rules (`--print 21`), 350,000 events a second overloaded the active team from the first seconds: 15 cores ran and 22 waited. The median batch waited 10 to 24 s, and alerts were over 5 s late. The sites' machines were a fifth idle, so this time the coordinators came first.

## What stood in the way then
| | the measurement | what might mend it |
| --- | --- | --- |
| After a promotion in a surge, sites answer scans without end. | 60 s after the surge: 5,300 bytes of claims per 1,000 events, against 470 before it, and 12 cores. No standby gets a shard meanwhile. | Suspect the replay that each returning site is owed, of all sites' mentions since the first site went away. Among 1,000, one is always returning. |
| With allowances, each pull goes to all sites. | Headers are half of all bytes. With 24 or 200 rules, pulls and limits come first in the collapse. | Call centres are near many rules at once. Let such a key be watched at the sites, so that it is asked for once and not in each beat. |
| Batches wait for tens of seconds even at the steady rate. | The slowest 1% took 11 s and more. | Not traced. Twenty members share a machine, and some machines lost a third of their time. |
| The standing claims of 300 million phones were never loaded. | With allowances, a roll call leaves few. | Play days of the doubtful calls only. |

## The fourth run: questions
A site that is left out at a promotion now owes no scan, and the report says which batches were slow. Does the load fall after a location's loss in the surge, and is the next standby warm? Do 24 rules hold, now that slow sites cost the shards less?

## The fourth run (8498500d0)
[Its command and table are in the manual](../docs/field-test.md#at-a-large-carriers-size). Half of the sites were now 150 ms from the first active location, and 40 of the sites' machines were the better ones of 50.
The load falls with the surge: 2,460 bytes per 1,000 events and 3.2 cores a minute later, against 11,540 and 12. Our suspect had been wrong. The scans were owed by sites that were [slow at the promotion](left-out-at-a-promotion.md).
The batches that wait are no fault of the flow control, since none was refused outside the surge. The members had 120 cores running and 240 threads waiting for one, on a few machines.

With 24 rules (seed 97, no surge, no kill), 132 sites were refusing batches within 10 s and all within 30 s, because the coordinators were busy. Senders gave up, so we did not check the alerts.

| seconds | active cores: running, waiting | bytes per 1,000 events on the lines |
| --- | --- | --- |
| 0 to 10 | 17, 19 | 13,400: claims 5,900, headers 5,100, pulls 1,260, limits 530 |
| 10 to 30 | 14, 15 | 5,850: headers 4,200, pulls 740 |
| 30 to 60 | 16, 15 | 21,300: pushes 12,100 |

The two runs took about 110 core-hours.

## What stood in the way after the fourth run
| | the measurement | what might mend it |
| --- | --- | --- |
| With allowances, each pull goes to all sites. | Headers are two thirds of the lines' bytes under three rules. With 24, pulls and limits come first in the collapse, and a flood of pushes follows. | Call centres are near many rules at once. Let such a key be watched at the sites, so that it is asked for once and not in each beat. |
| A team of three has 24 cores. | With 24 rules, 30 to 36 threads wanted one. [Four fifths of the shards' time](hundreds-of-slow-sites.md) went to evaluating keys that have hundreds of sites. | Larger teams are untried. |
| The standing claims of 300 million phones were never loaded. | With allowances, a roll call leaves few. | Play days of the doubtful calls only. |

## The fifth run: questions
[A crowd's keys](keys-of-a-crowd.md) are cheaper, and so are claims, alerts and the sites' work. One machine can't play the sites of 300 million phones under many rules. Do 24 rules now hold at 350,000 events a second, through the surge and a location's loss? What gives way first under 200?

## The fifth run (21a55b09f, with counters)
The sites had 50 machines, all places were 80 ms apart, and ten sites were slow from second 30. We did not check the alerts.

Under 24 rules, 350,000 events a second took 5.3 to 6 active cores, and no batch was refused. The surge overloaded the coordinators and the sites' machines alike, and all sites then refused batches.
200 rules took 10 cores at first and 16 after a minute, when the old detector refused batches at 948 sites. They make about 1,800 true alerts a second on this traffic. The two runs took 76 core-hours.

## The sixth run: questions
The governor has replaced the detectors that refused batches, and busy keys stay unpacked. Are the alerts right under 24 rules, through a surge and a location's loss? What gives way under 200 now? And what do three rules cost, there and at the brief's size?

## The sixth run
It was three runs of 87ab67ef5 on the fifth's machines, whose hosts took 10 to 16% of their time, and up to half on the worst. We had not picked the better ones. [The commands and results are in the manual](../docs/field-test.md#at-a-large-carriers-size).
**None of the targets is met.** What has changed is that sites go on saving, and that 24 rules no longer collapse at the steady rate.

Where the time went at 350,000 events a second, in seconds 30 to 60. Each figure is the upper edge of its bucket.

| phase: half, 90%, 99%, in ms | the limit | 3 rules (to second 100) | 24 rules | 200 rules |
| --- | --- | --- | --- | --- |
| the event waits for its beat | 250, half a beat | | | |
| a site's report arrives | 40, one way | 75, 175, 500 | 100, 200, 800 | 150, 350, 2,000 |
| the last site's, which is mostly one that we slowed | 40 | 1,250, 2,000, 2,000 | 1,500, 2,000, 5,000 | 2,000, 2,000, 5,000 |
| a pull | 80, a round trip | 125, 175, 400 | 100, 150, 350 | 100, 175, 500 |
| the log commits | 80 | 100, 125, 200 | 125, 150, 250 | 150, 250, 350 |
| **from the acknowledgement to a reader: typical, and slowest 1%** | **450** | **834**, 1,748 | **1,117**, 2,956 | **1,721**, 4,936 |
| the sites' machines: computing, kernel, taken by the host, idle | | 30, 9, 16, 41% | 35, 10, 13, 38% | 45, 11, 13, 28% |
| active cores: running, and waiting for one | | 2.2, 0.4 | 7.5, 4.1 | 16.4, 18.1 |
| of those, the shards | | 0.5 | 2.6 | 9.8 |

Under three and 24 rules the coordinators mostly wait for the last sites: the slowed ones, and those on starved machines. Under 200 they compute.

**24 rules.** At second 92 the standby took over with no planned fault, which we have not traced. Eight seconds into the surge the next standby fell behind, and stayed so. It took over when the location died, and gave way 9 s later to a team that had no copy.
During that cold load 23 rules came to lag, the main one among them, and no checked alert came in the last 30 s. Keys waited 5 to 23 s for their turn, and the shards took 6.6 cores. We stopped a minute after the surge, with 1,860 checked alerts still owed, so we don't know when it would have ended.
Holding rules does not shorten a load, and the governor waits only 20 s for one.

**200 rules.** About twenty rules lagged, most of them counts of distinct sites, which make most of the alerts. Holding them did not relieve the shards, which rose from 9.8 to 11.8 cores.
Their profile is flat: evaluation 42% (ruling out 16, deciding 15, looking for a held hit 8), statements 32%, and waking keys as the watermark moves 16%, of which 8 points are `RequestRound.isUnderWay`. The active location changed three times around second 92, again with no planned fault.
The checker also said that the logs differ in length, by up to three of 64,511 records. Alerts were still being written when the nodes were stopped.

**Three rules.** We fetched only the start of the report, so we lack the checker's counts. The first four steps have no late alert.

## What stands in the way
| | the measurement | what might mend it |
| --- | --- | --- |
| Under 24 rules a surge is 2 million claims a second, since a count of sites lets no site keep silent. | 0.7 claims an event. The standby fell behind within 8 s, and the members had 655 threads waiting for a core. | Less work for a claim at both ends, or better machines. A first claim for each key and site is the floor for such a rule. |
| A cold load under many rules does not end soon, and the governor then holds rules that are not its cause. | The 24 rules above. | Don't count a load's own work as a delay. |
| Under 200 rules, each call centre is near many rules at once. | 10 to 12 cores in the shards, with no part over a sixth. | One evaluation for all rules that differ only in a bound. |
| With allowances, each urgent pull goes to all sites. | About 3.3 such rounds a second under three rules, so one exchange with each site in each beat. Headers alone are 987 of the 1,750 bytes, and the target is 1,000 in all. | Asking lazily and ahead of time gains nothing, by our count. A longer beat would, but delays alerts. |
| The standing claims of 300 million phones, and call centres' windows beyond four minutes, were never loaded. | | A longer run. |

## The brief's size on the same machines
One run of 87ab67ef5 had 400 sites of one member and 2 million events a second, with no fault and no site cut off. The earlier run of the manual had three members a site, and other distances.

    ./insitu field run $HERE --start … --seed 106 --storm mixed --storm-at 20 --hot-at 640 --seconds 640 --frauds 300

| seconds | bytes per 1,000 events: now, before, the target | alerts p50 / max | active cores |
| --- | --- | --- | --- |
| 220 to 540, the steady storm | 255, 263, 220 | 712 / 1,338 ms | 2.8 |
| 620 to 640, its peak | 433, 455, 400 | 822 / 1,773 ms, against 915 / 2,031 | 5.1 |

One key in eight was checked. None of 2,453 timed alerts was late, and none was false, repeated or missed. No batch was refused, and the governor held no rule. Alerts named a site with no planned fault 199 times, and statuses 60 times. Calm traffic was not measured again.
[The codecs are at their floor](the-floor-of-the-bytes.md), so the targets need fewer claims and pushes.

The four runs took 394 core-hours, of which about 75 were spent waiting after the last had ended.
