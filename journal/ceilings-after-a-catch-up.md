# A catch-up hid a weightless step

## A step that weighs nothing

In the ordeal's seeds 960610010217 and 960620001143, with `--apart`, and in 960610020233, a site kept an event under a ceiling of nothing.
All three are in the family with long windows, so we suspected the archives too. They played no part: only those runs last long enough for the coordinators to change a filter.

A rescan sums a key's weights once for all rules. Under a certain count it took a sum of 0 to mean that the key had no relevant event.
But a pattern's common steps can be left out of its filters, and then weigh 0. The site said nothing of such a step if it was saved
while the rule lagged, or before the new filter was opened. The coordinator took the window for complete, and the match was lost.

| option | why or why not |
| --- | --- |
| Take no shortcut for patterns. | It still rests on a claim about filters that the next kind of filter can break. |
| Test the key's events whenever the sum is 0. | That is one pass for each rule, which the shared sum is there to avoid. |
| **Let each relevant event add 10⁻³⁰ to the sum.** | A sum is then 0 only without one, under any rule, and is simply compared with the ceiling. |

We built only the last, and did not time it. It is one more addition for each event and total, and uncertain rules now get the shortcut too.

## An ordeal for one site

The ordeal showed that bug in about one seed of a thousand, at 14 s a seed. `SiteOrdeal` leaves out the coordinators, and draws their choices at random:
filters, joins, ends, pulls and pauses. Leaders change between any two entries, and members replay trimmed logs. `InvariantAudit` judges each report.
A seed takes about 0.4 s, and the old code failed 89 of 468. It has no lists, no second stream, no ranges and no pushes that are taken back.

## Tests

`JoiningRuleTest.aStepThatANewFilterLeavesOutCountsAfterALag` loses its alert without the fix. `WeightlessEventsTest` shows it at one site.

## What is left

Of 152 new seeds of the whole ordeal, run before [a second fix](ceilings-from-an-ended-rule.md), none broke a ceiling, and two broke another promise than time.
970730000006 has scans in parts of 16 bytes, and ends during a load, with matches that lack alerts. Given 500 s of calm, they are only late.
