# A hot standby

## The problem
An alert is due in 2 s, also through a failover. On the rig, with 400 sites and 10 million phones in a storm, the loss of the active location made a sixth to a fifth of a run's alerts late, by up to 48 s.
A cold successor can't be on time. Its snapshot takes 10 s of each site's line, and the storm's lookups would fill that line by themselves. [Pacing](pacing-a-load.md) and [rationing](rationed-lookups.md) had only made the load end.
[An earlier warm design](warm-or-cold-successor.md) copied the near keys, evaluated nothing, and still had to load.

## The idea
The standby reads the same numbered reports and runs the same code. It is a second owner whose requests and proposals are lost, and the design already survived that.
[Who is promoted](who-is-warm.md) and how a new standby gets its keys have entries of their own. This one is about the feed and the promotion.

## The trial
A patch of 500 lines on 4f05f160 relayed each gateway's reports once a beat, and loaded the standby from the sites. It was never merged. These runs of
`rig --lose 2=s7 --kill 20=active-location --down 100 --seconds 70 --matches 20` took turns on 32 idle cores, with seeds 91740 to 91742.

| | 4f05f160 | the trial |
| --- | --- | --- |
| late, of 1,400 | 289, 233, 229 | 3, 322, 6 |
| slowest alert, s | 49, 49, 50 | 2.1, 10.3, 2.3 |
| the load, s | 41, 37, 35 | 1.3, 2.3, 1.3 |
| bytes per 1,000 events, over the run | 4,458, 4,481, 4,398 | 1,113, 1,447, 950 |
| the same just before the kill | 1,003 to 1,092 | 1,290 to 1,386, in the first and third |
| alerts that named a healthy site | none seen | 0, 30, 22 |

In the trial's second run the rig's own sites were up to 19 s behind. On 16 cores with round trips of 150 ms, 34 of 800 alerts were late, by up to 1.5 s. With it, 27 of the lab's 581 tests failed.

### Why it named healthy sites
They seemed to be all the sites of one gateway, and far from the takeover. We guessed that the relay stalled a gateway and its counterpart together, so that two locations found the sites silent. That was wrong.

We ran the trial on 16 crowded cores, and printed the cause whenever a site was left out. The sample again had 30 such findings. Every site had been left out before second 0, while the history was loaded at four times its speed,
because its reports were over 5 s late. None was found silent, and none was named in the measured part.
The late sites were those of a few of the rig's threads. The trial had given the standby a third of the sites' cores, and the report's line on lag left the history out, while the sample did not.
It looked like one gateway because the rig deals sites to processes by their numbers, and gateways go by a number's lowest bits.

Now the sites may use all cores during the history, and the report tells of their stalls in it. We did not look into the trial's runs on 32 cores again, so for those this is an inference.

Reading the code showed a second way, which that run did not take. A standby's pulls never leave it, and `OwedPulls` counted them as unanswered. Just after a promotion that could bar a site for 30 s.
`Frontiers` now counts nothing from before the promotion.

## Decisions

### Where the feed starts and ends
| option | for | against |
| --- | --- | --- |
| from each active owner to the standby's owner of the same shards | The standby gets just what the owner took in. | The standby's members stop at different reports of a site. A gateway can subscribe from only one, so the others would have a hole at every promotion. |
| from each gateway to each of the standby's owners | It saves a hop. | The same if a gateway dies between two of its messages, and three times the headers. |
| **from each gateway to the site's gateway in the standby** | The whole team stops at the same report. | A hop more. |

Only the last was built. The standby's gateway keeps nothing. A member that sees a hole asks the active gateway itself, which rewinds that site for the whole team, and the others drop the repeats.
So one mechanism covers a broken link between locations, a lost share within the team, and a new gateway. Cheaper feeds can take its place behind `StandbyFeed`.

### A demoted team is ahead
It has read up to a second more than the standby had. The new gateway subscribes from further back, and the site used to merge those reports into one message, which the demoted team could neither use nor skip.
Applying the overlap twice might be harmless, but we could not show that for pushes that are taken back. A site already kept the ends of its last 32 messages for each path, and now also respects those of the other gateways. At first all paths shared one set. That cut the messages of one gateway's detours smaller too, and in `ManyRulesTest` three rules then lagged at once in place of two.

### Proposals
The trial kept the standby's commands, and sent them at a promotion. Now it keeps none. Each ticket ends as lost after a beat or two, and all end at a promotion.
The shards then do what they do after any lost append: look at the log, and propose what is still due. So nothing stale is sent, and no code knows which commands a standby may make.

### The sites' events
A promoted owner must log the events that the last one had not, or a window that a cut-off site has a part in could be alerted without it. The trial kept every event until the owner's checkpoint passed it, and logged all of those again: 4 to 14 s of a storm.
Its reports had caught up 320 ms after the promotion, but its proposals were backed up for 2 s.

Now the standby notes a fingerprint of each event in the log's blocks, and drops what it has seen there. The checkpoint is only the fallback, for events that the two owners have grouped differently.
We also thought of having the owners tell the standby how far they have logged. That needs a message from each owner to each of the standby's, and a question to every shard in each beat.

### A site that is cut off at the same moment
The log can be ahead of the feed. If the site is then gone, the promoted owner would take its keys for complete, and not list a match that only the log knows of. Such a site is now *absent*, as after a cold takeover.
Treating every unheard site so would have cost a snapshot after each promotion, since some site is always away. So a gateway relays an empty report in each beat for a site that it has given up.
A standby that has had one, with no block of that site in the log since, knows that it lacks nothing. [The snapshot went later](left-out-at-a-promotion.md).

## Results
The trial's command, in turns on 32 idle cores, with seeds 52101 to 52103. The standby had eight cores of its own, and so the sites had 16 where 4f05f160's had 24.

| | 4f05f160 | 793cdc7b |
| --- | --- | --- |
| late, of 1,400 | 464, 255, 354 | 4, 1, 6 |
| not seen before the run ended | 20, 0, 1 | 0, 0, 0 |
| slowest alert, s | 51, 49, 54 | 2.24, 2.09, 2.57 |
| first page of the pending list, s | 8.5, 5.5, 11.8 | 0.87, 0.83, 1.45 |
| refused batches | 58,238, 260, 35,984 | 0, 0, 0 |
| healthy sites named, in the run or the sample | 0, 0, 0 | 0, 0, 0 |
| the next standby was warm after, s | | 17, 17, 19 |
| bytes per 1,000 events, over the run | 4,837, 4,554, 4,637 | 5,673, 5,537, 5,690 |
| of those, the next standby's copy | | 4,184, 4,177, 4,204 |
| the same from second 10 to 15, before the kill | 1,144, 1,103, 1,036 | 1,110, 1,361, 1,079 |
| the feed's payload, over the run | | 239, 236, 237 |
| busy cores then, of the active team and the standby | 5.7, 4.7, 4.8 | 4.6 and 2.7, 4.8 and 2.7, 4.1 and 2.5 |
| the rig's sites lagged by at most, s | 8.2, 0.6, 5.7 | 0.3, 0.3, 0.3 |

**The 2 s are still missed, by a few alerts and by up to 0.6 s.** In the first run one of the late alerts came just after the site's cut, long before the kill.
The run's bytes rose, where the trial's had fallen to a quarter. The trial warmed no further standby, and the copy takes about 200 MB, between two locations and on no site's line.

We did not time each change by itself at this size. The slowest alerts are no better than the trial's good runs, so dropping the burst of blocks was not enough, and what the direct path gains at a promotion is unmeasured.

### On 04774bad
These ran once each on 32 idle cores, with seeds 61201 to 61203. None had a wrong or missed alert, or named a healthy site. In the first, third and last, the rig's own sites lagged by over 400 ms.

| | the location dies | the same with `--rtt 150` | no kill | `active-first` dies |
| --- | --- | --- | --- | --- |
| late | 11, 3, 11 of 1,400 | 15 of 1,400 | 0 of 1,200 | 125 of 1,400 |
| slowest alert, s | 2.99, 2.40, 3.04 | 2.73 | 1.33 | 5.43 |
| first page of the pending list, s | 1.96, 0.86, 1.35 | 1.42 | 0.97 | 2.75 |
| refused batches | 0, 0, 0 | 0 | 0 | 3,557 |
| all shards loaded after, s | 1.0, 1.0, 0.8 | 1.3 | | 14.5 |
| the next standby was warm after, s | 19, 15, 20 | 22 | | 21 |
| bytes per 1,000 events, over the run | 5,760, 5,536, 5,585 | 5,687 | 1,338 | 4,404 |
| of those, on the sites' lines | 823, 651, 672 | 777 | 742 | 1,381 |

A location's loss is a little worse than on 793cdc7b. Since then, the wait before the next copy has gone from 3 s to 1.6 s, and the credit for unheard sites has changed. We have not tested either as the cause.
In the last run another location took over within a second, and yet shards loaded from the sites. We have not found out why.

## A needless gap
With the standby, seed 18 of the ordeal gave two healthy sites a `gap`. Without one it passed. In it three sites are cut off for most of an hour, a fourth comes and goes for 40 minutes, and the owner has had to load.
A key's ends reach back to the horizon, and they expire while the key waits. The `GapTracker` then charges all its sites, unless it can show that no event lay there. We traced two ways in which it can't:

- A site that returned had told of an event of almost two hours ago. The tracker files such ages by the minute, and looks a whole minute further back for the sites' clocks, so that counted against a key that opened later.
  Looking only 5 s back removed that gap, and the next then showed.
- The key was opened by no report, so it has no beat, and `oldestSince` knows no bound for it. Going by its first known event removed that one too.

Both are in the code for absent sites, which is older than the standby. With both changes (78ba1a55) a third gap was left, 0.8 s after a promotion.
That was the standby's own. While sites lag in the owner's checkpoints it sheds no window, so a key had waited for 107 s for an answer that only the standby wanted. Its old ends expired meanwhile, and the promotion turned that wait into a debt.
A checkpoint shows that the owner's unnamed keys waited for no heard site at its beat, so the standby now counts their waits only from there (`OwnersCheckpoints`).

| changes | faults overlap | faults apart |
| --- | --- | --- |
| none | a gap | a gap |
| the checkpoint alone | none | a gap |
| **and looking 5 s back** | none | none |
| and the key without a beat | none | none |

We left the last change out, since it is not needed here and we could not show that it never hides a true gap.

## What is left
On a small rig on crowded cores, with 40 sites, we traced one loss of a location that also had the log's leader. The promoted team had caught up with the reports after 300 ms, but its first entry was applied only after 600 ms.
So the log's election is on the path. A single stall of 150 ms earns that election 200 ms of slack, for which the 2 s have no room.
[A later trace](the-last-second.md) found that the slack of the promotion itself, and the pulls after it, weigh more.
