# One governor for overload

## The problem
Coordinators spend their time on keys, sites and rules, but their brake acted on senders. A tester (a model) gave the coordinators one core, and put a rule with too low a bound into the starting file.
Four steady sources had 395 of 480 batches refused, and the other rule's alerts took 12 s. With two of three sites slow, the third had a quarter of its batches refused while the coordinators were idle. At 1,000 sites, 24 rules got every site refused within 30 s.

Two detectors did not agree. `OverloadDetector` cut all sites from the third second, and took late sites for its own delay and the answers to its pulls for their traffic.
`RulePauser` paused a rule only if it was under an hour old, did over half of an incomplete account of the work, and no site had come or gone for 5 s.

## The design
`Governor` has one measure, the `Delay` of the coordinator's own queues, and one order in which causes give way. [Architecture](../docs/architecture.md#overload) describes it. No message has changed.

| question | what we did not choose | what we chose |
| --- | --- | --- |
| Is a source always last? | Yes. One source's flood would then make the main rule late for all others. | A site whose own pushes stand out, or pass 2,000 a second, is slowed first, for up to 10 s of delay. What most sites have sent for a minute is no flood. |
| How to tell a takeover from an overload? | Never pause while sites come and go. Among 1,000 they always do. | Wait longer, counted from the start of the delay: 7.5 s after a site's change, and 20 s after a load or a promotion, in place of 2.5 s. |
| Does age count? | Not at all. A new rule could then make a standard one lag that had kept up without it. | It multiplies a new rule's cost by four in the ranking. |
| When do held rules go on? | All at once when the queue is empty. Rules whose cost is in evaluation catch up in a second, and overload it again. | The cheapest first, twice as many at each step. A relapse doubles the rest, up to 15 s. |
| Lagging rules' watermarks | One for each site and rule in each report | 4,000 a second for all sites together, the oldest first. Falling behind and catching up are told at once. |

The site keeps its own two brakes, `RuleThrottle` and `CostlyRuleDetector`, and they still go by a rule's age. They guard its line and its thread, which no coordinator sees.
Without age, either each new rule would be charged to the sources, or no flood would. First claims no longer count as pushes, so a flood of harmless new keys now makes rules lag, and is not refused.

## What failed
These are from `OverloadTest`: eight simulated sites, five old rules, and coordinators a hundred times slower than real ones.

- **Holding a rule again whenever its catching up caused a delay.** Each second of a hold halved its pace, so it fell to the floor. The coordinators were about a third busy, and four rules still lagged 55 s after the overload. Now a pause halves the pace twice at most, and a rule that is catching up is only paused, as soon as a queue stands for 60 ms.
- **Growing the pace by 1.3 a second all the way.** The delay shows two seconds later, and reached 2.3 s in each cycle. Near the pace at which it was last paused, it now grows by 1.1.
- **Guessing the first pace.** From a sixteenth of the highest, the first cycle still caused a delay of 2.3 to 3.4 s. A held rule now starts from a quarter of what it said while it kept up, and the same run stayed under 0.7 s.
- **Holding a rule whenever the queue was long.** With one rule, or after a burst that had ended, a hold helped nobody, and put the matches of a returning site behind a paced rescan. Tests of the pending list and of statuses showed it. So the last rule that runs is spared, and so are all while only a trickle of statements comes.
- **We took the capacity for a constant.** The same coordinators bore about 130 matches a second while the sites had allowances, since each pull went to all eight, and about 900 without. A lagging rule could not withdraw its allowance, so the hold kept the cause in place. Now it can.

On the rig, with 200 sites, 200 rules and one core for 35,000 calls a second, two more things failed:

- **Pausing a rule only at the sites.** Other rules' statements kept opening its keys, and its unanswered pulls were repeated: 28,000 requests a second. The delay stayed, so 65 rules were held, the main one among them. Now the shards leave a held rule's keys alone too. The same run had 5,000 to 7,000 requests a second, and 23 rules lagged.
- **Sharing out the claims that all rules share.** Under 24 rules they were most of each rule's cost, and put the main rule fourth, although holding it would spare none. They now count a tenth, and a rule with under 1% of all work is spared for 30 s.

No batch was refused in either run, but neither had its alerts on time. Claims alone took most of that core, and the sites lagged by up to 1.6 s for want of cores. Under 24 rules, 300 sites and 23,000 calls a second, nothing was held and every promise held.

## Measured
On real processes, one run each:

| case | before | after |
| --- | --- | --- |
| one costly old rule | 395 of 480 batches refused, the other rule's alerts took 12 s | none refused, and none of 120 alerts late |
| two slow sites of three | a quarter of the third's batches refused | none of 164 |
| 120,000 matches at once from three sites, with 12 nodes on seven cores | 22 of 183 other alerts late, the slowest in 3.6 s | 16 of 122, in 4.6 s, and 3 of 56 after a restart |

`RuleHoldsTest` has a queue under 4, 24 and 200 rules at up to ten times its capacity, and `SiteLoadsTest` the floods.
Four tests changed. One case of `ListedBacklogWithAStandbyTest` is no longer expected to fail. `OverloadDetectorTest` had many light sites cut to one push a second, and `SiteLoadsTest` now asserts that they are never cut. `FloodedSiteTest` had first claims count as load. `SharedWorkersTest` only calls the new class.
