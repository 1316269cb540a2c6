# The console showed "≥ 100%" for an alert of 70%

A tester (a model) found it, with a pattern that ends in the absence of an uncertain event.

**Cause.** The evidence lacks the event that lowers the probability, and the console called every incomplete rise a lower bound.

**Fix.** `/rise` says in `lower_bounds` whether its steps are such. Under `SETTLE` they are not, and the console draws the line only if the evidence accounts for the whole probability.

**Test.** `ConsoleMishapsTest.anAbsenceIsNotShownAsSurerThanItIs`.
