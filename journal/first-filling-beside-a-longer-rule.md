# A rule of hours lost its events to its neighbour

A tester (a model) ran a rule of 6 hours and one of 7 days with the same test of an empty list. When the list got its first entry, the shorter rule got a gap in place of its alert.

Sites keep all events for a rule of up to a day while its list is empty, so that they can select them anew. But they asked only for the lane's longest window, and the two rules shared a lane.
From feature level 12 they ask each member, shadows and retired versions included (`SiteState.wholeWindowMs`). That takes the disk which the shorter rule would take alone.

`FirstFillingTest` shows it.
