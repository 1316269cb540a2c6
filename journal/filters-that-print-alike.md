# Filters that print alike were taken for the same

## The problem
A tester (a model) found two ways to miss alerts with no fault, no gap and no warning:

- A rule held each phone to two limits of its own. After a few minutes, 12 of 12 frauds got no alert.
- A rule of a day had its bound edited from 1 to 0.5 times each limit. Then 3 of 46 frauds got none.

## The cause
A filter's `subject` says which filters may share their weights at a site, and which version may inherit another's ceilings. It held the printed name of the total.
The share of a bound for each key prints as one sentence without its arguments, so all such filters had one subject.
A site weighed both limits by the first, which went unnoticed until the planner moved to the second. And the tighter version inherited ceilings that were half too low.

The ordeal missed it because its runs end before the planner's first move, and its edits draw a whole new rule or change only the threshold.

## The fix
`Subject` is made of the parsed predicate, expression and sites. It is the one identity of a total: for a filter, and for the partial results of a key's windows.
Those were named by a hash of the rule's text and the text of a bound, which `Envelopes` had to keep unique. We found no two bounds that collided there, but nothing now depends on it.
`fitsCeilingsOf` also compared the relevant events by a digest of 24 bits, and now compares the predicates.

We looked at the other texts that identify something. An archive, a pattern's partial results and the proofs of overlap go by a whole statement, and a hidden column by a text that is parsed again. Each of those determines its meaning.

## Ceilings that 0.8.0 has left
A false ceiling stands until its key has a further event at that site, which may be never in a window of 30 days.

| option | why not, or why |
| --- | --- |
| Move each such rule to a new member under the same filter | The new member of a long lane inherits the false ceilings, and rightly so. |
| A note in each site's log that it has checked | A new entry that checkpoints must carry, for one upgrade. |
| **Open those lanes anew at the raise to level 16** | Chosen. No older build can lead after that, and the first filling of a list already works so. |
| **Below that level, each new leader checks those rules' keys in the background** | Chosen too, since a cluster may stay at level 15 for long. Such a rule inherits no claims meanwhile. |

Only rules with a bound for each key are checked, and only their lanes are opened anew. That costs what preparing such a rule does, once at the raise and once for each change of leader before it.
A site that 0.8.0 still leads has the bug.

The filters themselves are unchanged. For 6,000 random rules, this build and 0.8.0 derived the same 10,482 filters in the same order, with the same weights to the last bit. `ReleasedFiltersTest` keeps twelve such rules.

## The tests
- `SameFiltersTest` draws a rule and a version with one part changed. Filters with one subject must add the same for each event that is relevant in the possible worlds, and an heir must weigh no more than its giver. All three properties fail with the printed name.
- `BoundsForEachKeyTest` has both cases, and both ways out of a false ceiling. Six of its seven runs fail without the fixes, and the seventh is the control.
- Seeds of the ordeal with 100000000000000000 added move each random rule through its filters, and edit one part of it (`FilterChanges`). Of the first three with tables and two such bounds, 102000970000000146 breaks the sites' invariant without the fix. `TablesOrdealTest` runs it.
