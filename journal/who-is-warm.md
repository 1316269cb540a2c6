# Who is warm, and who is promoted

## The problem
A cold successor is late by up to 49 s in a storm at the full size. A team that has read the same reports is not, but only if it really has everything, and only if every kind of failure hands the work to it.
The first trial promoted its standby whatever that held, treated the death of one member as a degraded team, and threw away what the demoted team knew.

## The rule
Each member says in its heartbeats which of its shards it *holds*. A team is *whole* while every shard's owner holds it. **A whole standby that is at most 5 s behind takes over as soon as the active team is not whole.**

| option | why not |
| --- | --- |
| Count lost members, as the trial did. | It misses a member that returns, is added or is drained, each of which starts a load too. It also can't tell when the load is over, so a team that has lost one member would be demoted again after each promotion. |
| Move only the dead member's shards to the standby. | Two teams would then be active. Each site's reports would cross to both, and each would have to feed the other. |
| One flag, "warm", for a team. | Some member must work it out, and it is stale just when a teammate has died. With masks, each reader works it out from the same statuses that name the owners. |
| The survivors wait for the promotion before they take the dead member's shards. | If the standby has died too, that adds its timeout to the cold path. Now they begin to load, and give that up a round trip later. |

The rule needs no further case for planned work. A member that is stopped says that it holds nothing, and goes on working until it hears of the new epoch. A handover is one more bit, which any coordinator may set for 2 s.
It takes no vote, since the active team's own heartbeat is its consent, and two owners at once cost only bytes.

## Choosing the standby
The active lead names it, with a counter, and everyone repeats the highest. A choice that each coordinator worked out for itself would differ for a moment whenever a heartbeat is late, and a team that wrongly thinks itself spare drops all its keys.
Who succeeds a *lost* location does go by heartbeats alone, since the lead may have died in the middle of naming another.

After a promotion the lead names the team that holds most. One death then costs a third of a copy. A standby that sends heartbeats but gains no shard for a minute gives way, and each such change doubles the patience. Without the doubling, a copy that is merely slow would never end.

## What the models found
`tools/standby.pml` has one key, three reports, a feed and copies that can be lost, and two owners that may both be active. It has 3.4 million states and no error, and Spin finds one when any of eight parts is switched off.
`tools/promotion.pml` has three teams that read each other late, with four failures: 0.7 million states, and six such parts.

The second model had an error as first written, and so had the code. A cold owner finishes its load and gives a copy, and the copy overtakes its heartbeat. The standby is then whole and believes that the active team is not, so the work moves for nothing.
A standby now counts a shard only once the active team has said that it holds it. The models leave out one-way links, restarts of a lost location, the wait with naming a standby during a load, and the members within a team. `PromotionTest` and the ordeal have those.

## What the ordeal found
With faults of the standby and `--apart`, 101 seeds broke no promise. Of 47 with overlapping faults, most of them with tiny limits, lost proposals or losses, eight had late alerts and one named a healthy site.
In that one (10990000000003), the site returned while the standby was in mid-copy. The standby had shards but no allowances yet, took that for rules which the site had never opened, and still left it out for one of them after its promotion.

## On real processes
A local cluster had three teams of one and round trips of 80 ms, on four cores that other work shared. Five coordinators were stopped with SIGTERM and started again while `insitu bench` ran: four that were active, of which at least three led the log, and the standby.
Each was gone within 0.54 s, and the next standby was warm within 9 s of the stop. The slowest of 761 alerts took 1,522 ms, and no promise was broken. That is one run.

A member that was paused for over about 0.6 s then dropped its keys, and one that came took its shards before it had them. [Staying warm](staying-warm.md) changed both.

## Wrong guesses
- **Behind the present.** We first measured a standby's lag by the clock. But a slow site or an overloaded active team holds both teams up, so the standby would have counted as cold just when it is needed. It is now measured against what the active team says it has read.
- **A standby's shards in the metrics.** They made `insitu_detection_share` add up to 2, and the alarm for stopped detection would have stayed silent with the active team dead.
- **A promotion is never slower than a cold takeover.** A cold owner asks a returning site for its suspects first. A promoted one reads that site's backlog in order, as an owner that never failed does.
  With processors 100 times too slow, seven matches among 20,000 keys come within 5 s only after the cold takeover. After a promotion, and with no takeover at all, they take 27 s. That is open, and `ListedBacklogWithAStandbyTest` expects it to fail.
- **A standby costs a cold load nothing.** It was named at once, and fed all along, though it could copy nothing yet. At that slowdown, 900 held matches were out 0.4 s later than with no standby, and `LateAlertsTest` had two alerts 224 ms late after an outage of all coordinators.
  The lead now names no empty team until it has loaded.
