# Bytes for rules that nobody tuned for

## The problem

The main rule cost a hundredth of centralizing, but four rules with pairs, prefixes and comparisons cost 2,545 record bytes per 1,000 events, which is half of it.
Unless said otherwise, figures are from [the small runs](comparing-steps-across-sites.md#the-problem) of one seed.

The baseline hid that. `central` was charged 21,739 for the three example rules, of which 16,038 were the alert log's copies. It is now charged for each event once.
`adaptive` is still charged for its own copies, so a rule that must push everything costs about twice the baseline.

## What each change gains

| cause | change | gain |
| --- | --- | --- |
| A key of several parts was spelled letter by letter. | `TemplateModel` codes the numbers in a text by themselves. | A claim of such a key took 7.3 bytes, and takes 2.6. Two rules fell from 621 to 244. |
| Patterns across sites | [their own entry](comparing-steps-across-sites.md) | |
| A first claim was charged for a pull that seldom comes. A quiet site so overspent within seconds, and pushed everything for hours. | It gives up only if filtering really takes half of what pushing would, copies included. | With an earlier form of this, the second day of sparse calls had 5.7 pushes for 27, and 719 bytes for 1,310. |
| A step that most events satisfy counted beside the filter in use, and raised busy keys' ceilings to a whole hit. | A member can leave filters out (`FilterChoice`). | Not measured alone. |
| `MAX(x) > 9000 AND COUNT(*) >= 900` stayed with the count, whose events seemed light. | The planner looks at filters down to 1/4,000 an event. | 7,315 pushes in half an hour, and then under 300 in 50 minutes. |
| Under a small distinct count, a key's one usual value was pushed again and again. | The second such event is claimed. | 29 pushes fell to 6 for cards on a device, and 23 to 5 for SIMs in a handset. |

Keys here have few digits that differ. Among 30 million numbers, we expect a claim of a pair to take about 7 bytes.

## Not built: a pair in its caller's lane

A pair's count is at most its caller's, who is claimed anyway. With the new coding that would save the 160 bytes that claims and releases of such keys still take.
We listed what it needs, and stopped:

- An alert's key would no longer be its lane's. About 35 places take the one for the other: shards, `QUIET`, revisions, the pending list, a key's status and the log of sent events.
- A busy merchant would be one costly key, and delay the alerts of all its small pairs. That breaks a promise to save bytes.
- Keeping the pair's lane and only gating it from the caller's is unsound. The two keys lie in different shards, so for one round trip a hit is hidden, and a later one could be alerted in its place.

## What failed

- **Pricing a push at 16 bytes everywhere** (in the history before 8241ceb4). It ended the needless giving up. But overspending on claims is also what makes a site take up its allowance in a flood of new keys, and that could no longer happen.
- **Pulling a hot key in full only while its pace would reach a hit** (eba9ccc2). A prefix with 60% of all calls, at two thirds of its bound, cost about 150 for 40 minutes and then pushed everything.
  The change did not prevent that. An answer pushes events from before the pulled span. Their own windows then count them twice, as events and under the old ceilings, and are pulled in turn, back to the start.
  We took the cure to be not opening those windows again. That is unsound: the pulled events leave room under the old ceiling, which late events can fill unannounced. Nor was it the main cause, as the next section shows.

## Pulls that fed themselves

At be6db4e8 the twelve rules cost 171, 215 and 459 on three seeds, `crowded_range` was half of the desk's bytes, and one random rulebook cost five times `central`.
We printed every record of the dearest keys. Most of it came from heuristics that were sound for the main rule, and that kept themselves going elsewhere.

The runs are of one seed, with a beat of 5 s, or 2 s for the random rulebooks. A figure in MB or kB is for a whole trace. Where it says "then", the change was measured on top of earlier ones.

| cause | change | gain |
| --- | --- | --- |
| A key with over 2,048 known events was pulled in full, to spare a hot number a burst at its alert. Light events counted too, so one full pull caused all the next. | Only if a hit takes that many events. | Alone, `crowded_range` fell from 7.6 to 2.5 MB. |
| A site took the window that one alert needed for overspending, and pushed all keys for half an hour. | It gives up only if claims, requests and replies cost more than the unsent events would. | Alone, the twelve rules fell from 1.10 to 0.90 MB, though their last third rose from 321 to 351. `crowded_range` fell to 7.1 MB, and the worst random rulebook from 353 to 141. |
| | Both, with a narrower margin in a site's answer, and resting only the sites that have a part in the key | 0.16 MB for `crowded_range`, and 0.74 MB for the twelve |
| A busy key that rested was pushed, since its unlimited ceiling equalled its limit. | It is not. | Then 0.68 MB. |
| A count of sites was priced as if every event passed the `WHERE`. | By the events that do. | Then 27 for that rulebook, where `central` costs 83. |
| A claim after a pull reached back as if its event were late, so each pull doubled the reach of the next. | Lateness is by the time of saving. | Then two random rulebooks fell from 1,030 and 900 to 837 and 806, with the next change. |
| A key's first value under a certain distinct count was pushed. | It is claimed. | `shared_device`: 427 to 189 kB. |
| Such a first claim named a violation, whose copies in the log cost four times the claim. | Up to a quarter of a hit it names none, like a wide claim. | Then 75 kB. |
| Hundreds of claimants were asked to shrink every 20 s, in vain. | Only up to 24 are. | 20,477 requests fell to 22. |
| A site that forgot old steps of its allowance seemed to raise it, which reopens the whole hour. | Steps that no window holds are not compared. | Not measured. It fits a burst of 4.9 MB in one minute of `crowded_range`. |

### A key of all 400 sites at two thirds of its bound

These runs have 31,000 events of that key and one coordinator, and so no copies. Commits 31090b90 and 45ac9d1e have the variants behind system properties.

| count | variant | kB | pushes | pulls |
| --- | --- | --- | --- | --- |
| uncertain | in 0.3.0 | 359 | 31,347 | 8,537 |
| | with the changes above | 264 | 22,203 | 4,005 |
| | a wider margin under the allowance | 264 | 22,311 | 3,982 |
| | a second round of levels | 36 | 983 | 1,876 |
| | **both,** with a margin of three levels | 44 | 1,851 | 2,018 |
| certain | with all of that | 314 | 20,511 | 32,164 |
| | deal limits, and do not ask for needs | 294 | 28,172 | 6,695 |
| | **a full pull lasts a window** | 283 | 31,349 | 11,465 |
| | **a site claims just its need** | 109 | 0 | 39,436 |

We keep the wider margin since, at 0.85 of the bound, only it avoided a full pull. The second round adds a round trip to an alert whose hit the first round leaves hidden.
The certain count is at the edge of what levels √2 apart can do: every few claims call for a round to all sites, and its headers cost more than the records saved.

### Tried or weighed, and dropped

- **Pushing the heaviest events of a busy near miss, however many:** 8,939 pushes fell only to 8,188. We did not commit that line.
- **Pulling a pattern's events without their evidence.** On paper that halves `too_fast`, but it adds a third round to each of its alerts.
- **A ceiling that falls as a site's events leave the window.** It would end the double count after a move or a pull. It is a new kind of term for sites, links and both logs.

## Marks and evidence in the desk's log

Half of the desk's 2,532 bytes were the log's copies (seed 11). A quarter of those records were no events but marks: an ordinary phone outgrew its first claim under three rules, and each time named a violation.
The dearest events were those of moves between neighbouring sites, which went with all twelve columns and hardly ever matched.

| change | gain |
| --- | --- |
| A routine key claims a quarter of a hit in one step, and names no violation. | Marks fell from 6,400 to 3,700. |
| A pull that ranges have cut to under a quarter of the window brings no exhibits. An alert that needs them takes one more round trip. | `too_fast` fell from 239 to 155, without its copies. |

We ran them only together, which gave 2,164. The log's copies fell from 1,286 to 1,003. We had expected the wide step to spare claims too, but their number stayed.

**We took both out again** (acc7c46f has them). A routine key no longer held its windows when its site was cut off, the extra round trip costs slack, and the gain was seen only on the seed that we had tuned on.

## What is left

[docs/costs.md](earlier-costs.md#whole-rulebooks) has the figures. We had aimed at 120 for the twelve rules and 300 for the four, and at a tenth of `central` for the desk. All three were missed, and the four rules gained only 1%. The median delays of the twelve and the four stayed at 465 and 532 ms.
The runs on new seeds, the sweep and the comparison of rulebooks with their rules alone did not finish within the time limits that we gave them. At be6db4e8, five of twenty rulebooks cost 1.13 to 1.69 times their rules alone.

- **The twelve rules** cost about 80 while no busy key is near a bound. On the dearest seed, the windows of two alerts are 5,300 events, or about 65 more, so its floor is over 120. One near miss has 8,800 further pushes.
- **The four rules** pay 180 for the claims of pairs, so even a pair in its caller's lane would not reach 300.
- **1.1 times `central` can't hold for every rule** while the log copies each sent event twice. A site bounds only its overhead, against what pushing everything would cost.
- **The desk's** copies in the log are half of its bytes. Of the rest, `too_fast` takes 239 and `never_billed` 157.
