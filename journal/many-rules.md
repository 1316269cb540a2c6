# 200 rules at one site, on real processes

**With the rules in the starting file, a site takes 5,000 events a second and no alert is late. When 197 rules were put into a running
cluster, one a second, most of them lagged for minutes.** Puts now [wait for the sites](#the-fix), and only a few of the last rules lag, for seconds.

`benchmarks/many-rules start|put` runs three sites under the three example rules and 197 random ones. The busiest site takes 5,000 events a second from
about 75,000 phones. Each run below had 16 cores of a quiet machine, and each member had `-Xmx2g`. There is one run for each row, so none shows a spread.

## All rules from the start

| history, measured | leader, follower | longest task | alerts |
| --- | --- | --- | --- |
| 300 s, 45 s; an earlier build | 0.6 and 0.35 cores | 0.1 s | the check was cut off |
| 300 s, 60 s | 0.48 and 0.3 cores | 0.1 s | 935 checked against 4.7 million events, and all right. Of the 252 timed, the median took 685 ms and the slowest 989 ms. |
| 480 s, 105 s | 0.5 and 0.33 cores | 0.1 s | the check was cut off after 4 minutes; no site was seen over 0.7 s behind |

No batch was refused while measuring. In the second run a member held **228 MB** after a full collection, with six minutes of events. The collector let the heap
grow to 1.7 GB, since it was allowed to. No run filled the longer windows, which are up to an hour. [The older estimate](whole-rulebooks.md#200-rules-at-one-site) for those is 1.6 GB.

A history loads at only 13,000 events a second, and is refused with 429 beyond that. The first beats of such a load on cold processes took up to 3.7 s,
and the sites were called unreachable for a moment.

## Why it was slow

At first, about thirty new rules, one a second, were enough to stall a site for over 10 s, on an overloaded machine. A rule that joined took the index's bound away from every rule of its lane, so each beat read
every key that had a new event.

| change | effect |
| --- | --- |
| Each rule has its own `weighedFromSeq`, and is left out of the index's weights until it has caught up. Its rescan gives busy keys their loads. | With 197 puts, the longest task seen is 0.2 s. |
| A sum covers only the rules past half of their ceilings, with one running total for each subject. | Summing fell from 26 to 56% of the profile to about 12%. |
| When a key is read, all rules past three quarters of their ceilings are measured. A key just under its allowance is claimed early, as one under a claim was. | Stored events read for each new one, at minute 30: from 22 to 12. |
| A key's events are decoded once for all windows, and only as far back as needed. The index is searched once for all rules. | Not measured alone. |
| The console's estimate of a centralizer's bytes tests only rules that could add a column. | It had been 13% of the site's thread. |

We guessed that admission would refuse the source wrongly, and that the catalog's size would show. We saw neither.

## Rules put under load

With 600 s of history, no batch was refused, no task over 0.2 s was seen, and no site was seen over 0.6 s behind. Rules became live when their 55 s of preparation ran out,
and then lagged. The check of the alerts was cut off in all three runs, so **we have not shown that the example rules' alerts were on time**.

| how rules share a rescan | a put every | rules that keep up, of 200 |
| --- | --- | --- |
| A key that one rule reads is checked for all that have statements to spend. | 0.7 s | 44, two minutes after the last put. One rule was refused. |
| Also for those that have none, if the key fits. But not for one that has checked it before. Slices are a third as long. | 1 s | 36, as long after |
| For all, and a slice pays once for each subject. This one is in use. | 1 s | 36 then, and 46 a minute after the traffic had stopped |

So some rules lagged for over five minutes, and had not caught up when the run ended. The three ways do not differ beyond noise. Two things were seen:

- While puts go on, the active coordinator's two workers are full, nearly all in `LaneState.rulesInDoubt`. Each opening of a rule at a site starts the shards' rescan anew,
  and that weighs every key under all rules. No rule is activated early while it runs. It should weigh only the rules that joined.
- Afterward the site's leader is busy with a whole core. We guess that it reads the same keys again and again: a load that is brought up to date no longer covers
  the events that a lagging rule has yet to pass. We did not confirm that.

The first has been mended since: each rule has a pass of its own. We then ran two sites in the simulator with a tenth of the traffic, and charged them ten times the processor time that they took.
The coordinators stayed near 10% of their cores, and the site's thread was full from the twentieth rule on. After 160 puts, 115 rules were preparing or lagging. When hardly any of that time was charged, none was after 120.

- The guess was wrong: under 5% of the keys were read for events that had just come, until the end of the first minute. Each rule's backlog shrank steadily, and was done in about 35 s.
- A rule that joins in the middle of a round needs the next round too, so it waits for about 2.3 readings of each key. Each reading costs more with each rule that shares it.

So it is plain work, two thirds of it in `Rescanner`, and we found no small change that would spare most of it.

`ManyRulesTest` shows it. It has a hundredth of the phones, and charges the site for the work that it counts, as if half of its thread were free for that. Rules lagged from about the seventieth put on.

The check itself takes two minutes on 16 cores for 4.7 million events under 200 rules.

## The fix

The cause is that puts were acknowledged at any pace, while a version must become live within a minute, prepared or not. Versions already share a site's pass over its keys, but each makes that pass longer.
Once a pass takes over a minute, every new version lags, and the passes only grow.

We first tried to make the pass cheap enough. Two changes in `Rescanner` are kept:

- Each event that the leading rule passed was tested for all other rules, again and again, though their keys had yet to be read. A busy key's load now answers for most of them.
- A key was looked at closely for a rule without an allowance even if none of its events was relevant.

With those, and with the oldest rule always leading, at most 49 rules lagged at once in place of 121. What is left is the reading and testing itself, and a faster client or a fuller cache would outrun any saving.

So the alert log now bounds the versions that prepare at once (`PreparationLimit`): 48, or 20 once one of them has taken 20 s. The log itself decides, so clients of several coordinators can't exceed it together.
A put that finds no room waits up to 4 s at its coordinator, and then gets 429 before anything is acknowledged. No rule becomes `refused` for this.

**Tests.** The client of `ManyRulesTest` sends a put again when it was turned away. All 197 rules are taken in 427 s, and none lags until about 190 are. Then six of the last lag for 6 to 13 s each, one or two at a time.
So the test is still expected to fail, and fails for real if rules lag together earlier, or if one is not live in the end. A limit of 16 in place of 20 did not mend that.
Nor did a third limit, of 8 once a version has taken 40 s, or of 12 after 30 s: the last versions still took over 50 s each, and up to five lagged at once.
No rule lagged when 48 others were put in one instant. `RuleChangesTest` has the limits and the 429.

**Cost.** Under that load a cluster takes about one rule every two seconds, and `insitu rules` gives up after 10 s of 429. Twenty versions that are slow to prepare keep any other put waiting, for up to 40 s.
A site that needs over a minute for twenty versions still makes them lag, though no longer ever more of them. We have not run `benchmarks/many-rules put` again.
A log that an earlier build wrote could hold puts that this one would turn away, so the data format has changed.

## A further try
Of the counted work in `ManyRulesTest`, 38% reads keys, 42% tests their events, and 15% scans for the next key. A round of the keys takes about 45 s, and a rule needs just one.
In 8e13afc7 a rescan read a busy key as soon as it met it, and skipped the events before its window. All rules were then taken about 7% sooner, but as many lagged, also with the oldest rule always leading. We took it back.
