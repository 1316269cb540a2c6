# A list's first entry discarded a month of events

The documents admitted it: a rule of over a day lost its archive when one of its lists was first filled, and a gap stood for its whole next window. `FirstFillingTest` shows the lost alert.

The first version of a list also stands for earlier events, so the rule needs a new archive. That was filled only from the site's log, which has about an hour.

## Fix

From feature level 12, the new archive takes the older events from the old one, and tests them against the first version (`Reselection`). While a list is empty, rows therefore also keep the columns that are only looked up.
That was exact only if the list could merely excuse events, and only for one list at a time.

From level 13, an archive also keeps its `Candidates`: the events that pass the rule if each test of an empty list is taken as true (`Selection.widenedByFilling`). They are stored once, by number, and only a reselection reads them.
It sorts them anew into events, candidates for the lists that are still empty, and the rest. Its source is the newest finished archive of the same rule, however many lists have been filled since.

Every member takes 4,096 rows and 16,384 candidates at each beat. The lane's rules open when the leader has finished, and a member that is behind then takes the rest at once. Both archives are on the disk meanwhile. We did not time it.
A tester (a model) then found that a lane of up to a day took nothing over, even if it had been longer or shared its archive, and that a quiet site dropped the first version too soon. From level 13 every long lane reselects, and no version is dropped meanwhile.
The cost is the candidates' room on the disk, for as long as a list stays empty.

## What is left

- Under a bare `IN LIST`, every event is a candidate. A month of a mean site has 13 billion, and a full disk would stop that site for the sake of a list that may never be filled. So only the newest 50 million are kept,
  which is about what a reselection gets through. The rule then gets a gap for the windows that reach further back. `CandidatesTest` has that as an expected failure, with a limit of four.
- So does a site that has not finished after half an hour, or has dropped the first version by then.
- Candidates are kept only from when the level was raised, so the gap stands until a window after the last event that was saved before that. At first it counted from the raise itself, and a tester (a model) got a month's gap on a cluster without any earlier event.
- A version that tests no list any more has all its events, and once got that gap too. The archive now keeps a second instant for such rules. One that has dropped only some of its lists still goes by the first.
