# The full size, on limited lines

[The rig](rig.md) plays a twelfth of the load on one machine. These runs asked what only many machines can show. Each question was written down before its machines were borrowed.

| question | cluster | core-hours |
| --- | --- | --- |
| Can each member have a line of 1 Mbit/s, when many share a machine? | 6 small machines | 0.4 |
| Which of a coordinator's single threads fills first at 2 million events a second, and how long does its collector pause? | first probe | 54 |
| Which Java options let 18 members share 8 virtual cores through a cold start? | 51 sites on 14 machines | 4 |
| Does the full load hold into the storm's second window, and through the hot number? | second probe | 51 |
| Does a site of the largest size get through a cold start? Does a site keep what it acknowledged when its machines lose power? | 11 machines, and then 6 | 4 |
| Does a takeover of 30 million keys end, and how late are its alerts? | third probe | 33 |
| Does the build for that run pass a short field test at all? Our own machine was too busy to tell. | 11 small machines | 1 |
| Does the whole system keep every promise at the full size? | [the run](#the-run) | 301 |

A *probe* is a [field test](../docs/field-test.md) with all 400 sites, 30 million phones and three coordinators of 8 cores and 8 GB, but with one member at each site. We deleted the others from `deployment.json`.
That needed no code, where spreading the rig over machines would have. Half of the sites were 150 ms from the first location, and half 40 ms. Members ran without the optimizing compiler.
The machines were virtual AMD EPYC. Their hosts often took 10% of a machine's processor time away, and at times half of it for many seconds. Every figure is of one run.

## The single threads are not the limit
We had expected the control thread or the links' loop to fill first. These are the shares of one core, at one of the three owners:

| | shards | control | links' loop | codecs | applying the log | whole process |
| --- | --- | --- | --- | --- | --- | --- |
| the first 5 s of a cold start (0caeda86) | 88% | 38% | 22% | 59% | under 3% | 258% |
| a storm's seventh minute (13a6be9d) | 41% | 8% | 20% | under 7% | 12% | 124% |
| the same (1b1f14b2) | 29% | 10% | 19% | 6% | 4% | 91% |
| its peak, in the tenth minute (1b1f14b2) | 222% | 21% | 44% | 14% | under 13% | 388% |
| loading after a location's loss (0caeda86) | 196% | 63% | 36% | 78% | under 11% | 424% |

So we left ingress, dispatch and the bundles as they were. The control thread would be next, in a takeover.

## The collector
In the first probe each owner had another setting. While the load held, none paused for over 48 ms, or for over 0.2% of the time. In its collapse:

| setting | all pauses | longest |
| --- | --- | --- |
| G1 with a goal of 30 ms, as released | 12.8 s | 119 ms |
| G1 with a fixed young generation of 2 GB, and promotion at the second collection | 10.0 s | 166 ms |
| Shenandoah, which was killed 45 s earlier | 5.2 s | 1,185 ms, which cost it its shards |

We kept the first. Its young generation does shrink to 400 MB in a takeover, and it then pauses for about 6% of the time.

## What broke instead
**Memory that is first touched.** It cost 10 to 14 µs a page, or 2.6 s a gigabyte, also with huge pages, and freed memory went back to the host within seconds. Members began with 128 MB.
In the first probe's cold start their machines were full for half a minute, 150 sites were named, and acknowledgements took up to 34 s. A node that is given a size now takes its whole heap at the start.
Sites were made cheaper at the same time, so we can't say what either gains alone. With both, 19 members on 8 cores were 45 to 65% busy in the first seconds.
With the optimizing compiler they were 97% busy, and one was named, so we stayed without it. Eleven sites of up to 21,000 events a second then broke no promise in a cold start.

**One starved machine.** Both long probes held until the storm's tenth minute, when its windows fill. Frames then rise from 5,000 to 17,000 a second, and alerts from 20 to 140.
A machine that had lost a third of its time to its host fell behind, and its senders' retries kept it there. Its sites were named and heard again in turns, and all alerts waited for them.
In the seconds in which every site was on time, all alerts of that peak took under 1.5 s. Three things turned this into a collapse:

1. Each change of the unheard sites made the shards walk their keys, and each return began a replay anew. Both have been mended since.
2. [Backpressure did not hold.](credits.md#backpressure-that-did-not-hold)
3. A gateway gave up all its shards, because a starved leader had answered another coordinator's probe and not its own. Only an answer that says `WORKING` counts now. A site's followers would usually have prevented it.

**A disk that stalls for half a second** takes a voter out of service, and so its shards. That happened once in the 51-site run, whose slowest alert then took 2.6 s.
Waiting longer would make a disk that really hangs cost the deadline. The voter would have to go on as a mirror, which we did not build.

## Takeovers of 30 million keys
The third probe (0caeda86) had 15 sites on a machine, in a storm's first four minutes, with one site cut off. All 504 million events were checked. No alert was false, repeated or missed, and no healthy site was named.

| | loaded after | bytes per 1,000 events | alerts p50 / max |
| --- | --- | --- | --- |
| the first 10 s | | 2,182 | 941 / **2,308 ms** |
| no fault | | 477 | 586 / 1,075 ms |
| a teammate is killed | about 12 s | 2,640 for 25 s | 632 / 1,973 ms |
| it returns | about 20 s | 2,979 for 25 s | 594 / 1,727 ms |
| the location is killed | about 45 s | 7,879 for 50 s | 827 / **3,037 ms** |

45 alerts were late: two in the cold start, 23 at the location's death, and 20 in the next 18 s. One of the new owners had only 60% of its processor time.
The check also found the logs of unequal length. We had let the killed location start again only 10 s before the end.

The third location carried twice the frames that the first subscriptions account for. We infer that detours won some races, as ours were just as fast as the direct path for half of the sites.
Such a win ends the direct feed, and its scans are asked for again. We gave the direct path a head start of 100 ms (4c1c125c), without measuring what that gains. It then made an alert of the ordeal 156 ms late, where faults overlapped, so we took it back.

## The run
It broke promise 2, and we stopped it early. This was b20e54a2, with one site cut off from second 61 to 901.

| seconds | | bytes per 1,000 events | of those, on sites' lines | alerts p50 / max | acknowledgements p99 |
| --- | --- | --- | --- | --- | --- |
| 0 to 10 | cold start | 1,858 | 1,725 | 933 / **2,236 ms** | **281 ms** |
| 10 to 20 | | 756 | 731 | 712 / 1,131 ms | 111 ms |
| 20 to 60 | a `mixed` storm sets in | 498 | 356 | 641 / 1,234 ms | 69 ms |
| 60 to 540 | | 355 | 182 | 608 / 1,301 ms | 55 ms |
| 540 to 600 | its windows fill | 787 | 405 | 661 / 1,309 ms | 65 ms |
| 600 to 620 | | 1,272 | 534 | 693 / 1,323 ms | 60 ms |
| 620 to 700 | its peak | 1,472 | 557 | 724 / 1,909 ms | 81 ms |
| 700 to 740 | | 679 | 285 | 670 / 1,338 ms | 65 ms |
| 740 to 800 | 100,000 phones dial one number | 624 | 260 | 634 / 1,264 ms | 66 ms |
| 800 to 895 | | 558 | 237 | 643 / 1,805 ms | 55 ms |
| 895 to 925 | the site returns | 851 | 390 | 956 / **12,497 ms** | 57 ms |
| 925 to 970 | | 430 | 215 | 670 / 1,351 ms | 67 ms |

These 1.95 billion events were checked. No alert was false, repeated or missed, and no healthy site was named, but 871 of 51,504 timed alerts were late.

    ./insitu field run $HERE --start … --seed 16 --storm mixed --storm-at 20 --hot-at 740 --seconds 1390 --frauds 300 \
      --kill 1225=s3 --kill 1245=active-first --kill 1325=active-location --down 25

From second 5 to 900 every promise that we check held: through the storm's peak of 190 alerts a second, the hot number, and a cut of 14 minutes. Two moments did not.

- **The first seconds.** One site's reports were 1.4 s behind, and three alerts took up to 2,236 ms. We did not find why.
- **The site's return.** It was heard after under 3 s, and the coordinators had room. But its neighbours fell behind, `s398` by 12 s, and all alerts waited for that one: 868 were late.
  The neighbours share its commuters, so we infer that 14 minutes of held keys were pulled from them at once. Answers travel in the same stream as the beats.
  Our line made it worse. Packets could have 60,000 bytes, and a line's queue held 128 kB. That of `s398` dropped 106 packets, and its leader at last handed over for want of answers.
  Of all 1,200 members' lines, only one other dropped any. So we can't say how late a real line would have made it.

Pulls for held keys should be bulk work, with a share of each line as scans have. And a full line should delay only its own keys. Neither is built. A repeat should also limit its packets to 1,500 bytes.

We stopped at second 1,085, before the second window's end and all kills. `field check` wants a whole run, so we cut the receipts at second 970 and the observations at 967, and had it demand the alerts that were due by 965.
That left out the reading back of events and the comparison of the logs' lengths. The lines' own counters came to 646 MB, where the meter had counted 644.

The short test before it failed through our own slip: its machines were given two different starts.

## Power loss
A site of three members lost the power of one, and then twice of all, under load (b33ac309). Each member then served all 1,893,200 acknowledged events. The site was heard again 6.3 s after each loss.

## Not built
| idea | why not |
| --- | --- |
| Leave a site out once its report is 0.9 s late | It is the only way to keep the other alerts on time. But up to 1.3 s they may be on time anyway, and a site that fills its line would be named again. It should wait for a known hit to need it. |
| Move the log's leader to the active location | It starts there. A move saves a round trip only after a failover, stops appends for two, and makes the next death of the lead an election too. |
| Gather a site's urgent requests | It would save headers in the storm's peak minute, at up to 100 ms for each round of pulls, just when there is least slack. |
