# Harmless edits made a `FROM NOW` rule count anew

A tester (a model) gave four rules a version that needed no other events. Each got a new `counts_from`, and missed its match.

| edit | cause | fix, from feature level 12 |
| --- | --- | --- |
| a shadow, after a wider shadow | It took the instant of the nearest name, which was the last shadow's. | A shadow takes its rule's instant if it can. A rule takes a shadow's only by promoting it. |
| a longer window for a rule of the rules file | Such a rule counts from the beginning of time, so its events seemed to have expired. | No event is older than the cluster. |
| a shortened window that is taken back | Only the version in force was asked how long events are kept. | A retired version of the lane counts too. |
| `IN` narrowed to `=`, or a longer prefix | `Selection` could not prove that. | `Narrowing` knows values, ranges, prefixes and `NOT`. |

Lower levels choose lanes as before, since their logs must replay to the same catalog. We did not time the longer proof, which stops after 10,000 steps.
Once the alert log has found a loss, the cluster's age is unknown, and a longer window for one of its first rules still starts anew.

`RuleMeaningTest` has each edit. `SelectionTest` holds the proofs for 160,000 random pairs of tests against the evaluator.
