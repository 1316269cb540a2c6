# 24 rules, and hundreds of slow sites

## The problem
On many machines, [24 rules overloaded the coordinators](a-large-carrier.md#the-third-run-77f7990e4) at 350,000 events a second. We blamed the pulls: with allowances each goes to all sites, and call centres are near many rules.

## What small runs showed
They seemed to refute that. But they lacked the size, as [the last section](#on-many-machines-again) shows.

The book has two rules such as `COUNT(DISTINCT site) >= 8`, so the callers' lane has no allowances, and its pulls go to a few sites. Every phone is claimed instead.
In the simulator, with 100 sites and 1.5 million phones, the first minute had 1,330 claims and 5 pulls for 1,000 events.

The callees' lane has allowances, and popular numbers are called from everywhere. We played every 16th of the 3,000 most popular at the rate that 300 million phones give them, at 1,000 sites under its four rules.
The sites were kept from giving up, as they had none of their other calls. That took 14,000 pulls in a minute, so all would take about 4,000 a second. When the records were late, none went to all sites.

## What the profile showed
    ./insitu rig --sites 1000 --members 1 --cores 4 --carrier --late 14400 --history 0 --storm ordinary --matches 1 \
      --phones 100000000 --heap 8000 --rules 24-rules.sql --seconds 50

The rig's sites had eight cores and needed more, so all 1,000 were slow at times. So were many on the 49 machines. Each key that a slow site holds up is tried without those sites, and must first look for their events in the log.

| what | grows with | samples of the shards | now |
| --- | --- | --- | --- |
| A shard looked for a free number for each site and period by searching all that it had. | (sites × periods)², and records that are 4 hours late make 28 periods | 687 of 2,570 | a list of free numbers: 74, for making the chunks |
| It went through all sites' periods again for each older key, and for each new row of any site. | sites × periods, for each key | 186 | It goes by whole periods, and by each site's own rows. |
| Absent sites were compared as lists. | sites², for each batch | 165, most in the cold start | sets |
| The fetcher read a row for each slow site in each poll. | sites | 104 of the core thread's 1,496 | only if any event is unfetched |
| Sets of slow sites were compared member by member at each batch, and copied for each key. | sites × shards | about 350 of 2,712, in the next run | a bit for each seat (`SiteSet`) |
| Each shard marked all their chunks as used in each second. | sites × periods × shards | 151 in that run | once for each round of expiry |

The next run had the first four changes. It took 5.4 million events where the first had taken 4.0, and sites refused 72 batches and not 65,264. But its alerts were later, with a median of 17 s against 9, and the coordinator was still full at its end.
These are single runs on starved sites, so they show what grows, and say nothing of deadlines.

## What failed
A number that is called from everywhere always has new claimants. If they arrive during two rounds of pulls in a row, the key counts as dealt in vain, and all its events are pulled from all sites, though none is known.
A log of the rounds showed five such in a minute. So we tried not counting a round whose sites had all kept to their level (5e971cc82).
It changed no message, at a beat of 500 ms or of 150. Those five rounds had never been sent, and were probably the standby's. We took it out again. It may yet matter where answers take longer than a beat, which we did not simulate.

## On many machines again
With all six changes, 24 rules still overloaded the active team from the first seconds (8498500d0). These are shares of 2,103 samples of one member's workers, in the first 30 s:

| | |
| --- | --- |
| evaluating keys, with the pulls that follow | 81% |
| of all, tries without the slow sites, apart from those in the background | 38% |
| of all, the search for a level to deal (`PullPlanner.levelFor`) | 14% |
| applying statements, most of them claims | 12% |
| finding slow sites' events in the log, which was 37% on the rig | 4% |

Evaluation spends its time on the ceilings: it lists them, and goes through them all at each step of each search. So these are keys with hundreds of sites, and the first guess was right about such keys.
Pulls and limits took 1,790 bytes per 1,000 events in the first 10 s, which is many times what the simulator had. Sites then refused batches, and from second 30 on most bytes were pushes.

## What stands in the way
- **A crowd's key costs its sites times its rules, at each claim.** Sites with equal ceilings could be one term, as those with only an allowance are. A key far from a hit could be dealt one level for all rules, once in several beats. Neither was built.
- **Each try without the slow sites is a whole evaluation,** and there are up to three.
- **Every phone is claimed,** which is about one claim for each event from a cold start.
- **The sites need more too.** Under these rules the rig's sites needed over eight cores for 120,000 events a second, and on the 49 machines the members waited for 1,900 cores.
- In a cold start, a crowd's key whose first round only asked for needs can be pulled from all sites in its second. Two of 188 keys were, in the simulator.

## Why batches waited at the steady rate
Even under three rules, the slowest 1% of the batches waited 10 s. We suspected 429, for the slow sites or for want of credit. The field's report now tells the refusals, and the slow batches by machine.
No batch was refused. From second 30 to 60, all but 6 of 14,631 slow batches were at three of the 49 machines, whose hosts took 30 to 46% of their time. In the next minute, 13,777 of 13,850 were at one, which lost 41%.
Each has about 21 members and their senders on eight cores, so the wait is the test's and not the cluster's. A sender repeats a batch after 500 ms, which may add to such a machine's load.
