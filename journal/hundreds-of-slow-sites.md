# 24 rules, and hundreds of slow sites

## The problem
On many machines, [24 rules overloaded the coordinators](a-large-carrier.md#the-third-run-77f7990e4) at 350,000 events a second. We blamed the pulls: with allowances each goes to all sites, and call centres are near many rules.

## That guess was wrong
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

BENCH

## What failed
A number that is called from everywhere always has new claimants. If they arrive during two rounds of pulls in a row, the key counts as dealt in vain, and all its events are pulled from all sites, though none is known.
A log of the rounds showed five such in a minute. So we tried not counting a round whose sites had all kept to their level (5e971cc82).
It changed no message, at a beat of 500 ms or of 150. Those five rounds had never been sent, and were probably the standby's. We took it out again.

## What stands in the way
- **Every phone is claimed,** which is about one claim for each event from a cold start. They were a quarter of the shards' samples, and most of the codecs'.
- **A verdict without the slow sites still walks them all,** for their ceilings and their rows.
- **The sites come first.** Under these rules the rig's sites needed over eight cores for 120,000 events a second.
- In a cold start, a crowd's key whose first round only asked for needs is pulled from all sites in its second. Two of 188 keys were.
