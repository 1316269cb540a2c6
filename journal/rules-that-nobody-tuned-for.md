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
  Those windows were ruled out already, so the cure is to know that for certain and not to open them.

## What is left

[docs/costs.md](../docs/costs.md#whole-rulebooks) has the figures on new seeds. We had aimed at 120 for the twelve rules and 300 for the four, and at a tenth of `central` for the desk. All three were missed.

- Of the four rules' 664 bytes, pushes and the log's copies take 323, and claims 182. So even a pair in its caller's lane would not have reached 300.
- The twelve rules cost 140 before, on another seed. The old build was not run on the new seeds, so we can't say whether they gained or lost. Their claims take 20 on every seed, and pushes with their copies 110 to 385.
- Half of the desk's bytes are `crowded_range`. In the small runs it took 25 without copies, and so got no attention. Runs with few sites hide what costs more with each site, such as a pull of all sites.
