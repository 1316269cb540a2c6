# A rule's cost was far too low after a small edit

A tester (a model) moved a bound by 1, and 247 events a second became 4.

**Cause.** Sites count the events that they push while a version is prepared. Those that the version in force has brought are not pushed again.

**Fix.** If the new version totals the same and its bound is at most a tenth higher, the old version's figure is added (`ReplacementCost`). Otherwise the measure is shown only if it is at least the old figure.
Counting all events that were sent before would charge a rule for those of its whole lane.

**Cost.** There is no figure after an edit that may have spared many events, or of a version that had none, such as one from the starting file. `insitu explain` measures any live rule's bytes.

**Test.** `PreparingRuleTest.anEditsCostCountsTheEventsThatTheLastVersionHasBrought`.
