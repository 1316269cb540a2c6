# A list's first entry discarded a month of events

The documents admitted it: a rule of over a day lost its archive when one of its lists was first filled, and a gap stood for its whole next window. `FirstFillingTest` shows the lost alert.

The first version of a list also stands for earlier events, so the rule needs a new archive. That was filled only from the site's log, which has about an hour.

## Fix

From feature level 12, the new archive takes the older events from the old one, and tests them against the first version (`Reselection`). That is exact if the list can only excuse events (`Selection.outlastsFillingOf`). While a list is empty, rows therefore also keep the columns that are only looked up.
Every member takes 4,096 rows at each beat. The lane's rules open when the leader has finished, and a member that is behind then takes the rest at once. Both archives are on the disk meanwhile. We did not time it.

## What is left

- A rule with `IN LIST` still gets the gap. While its list is empty, any event may turn out to be relevant, so a site would have to keep all its events for up to 31 days. `FirstFillingTest` has that case as an expected failure.
- So does a rule that looks up an uncertain column, or, in an archive that was begun before level 12, one that it reads nowhere else.
- So does a rule whose second list is filled before the work for its first is done.
- So does a site that has not finished after half an hour, or has dropped the first version by then.
