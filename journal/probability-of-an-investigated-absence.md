# An investigation gave an alerted absence another probability

**Found by** a tester (a model). An alert on `PATTERN (made NOT billed)` had 0.7, and `events --alert` said `match` with 1.0.

**Cause.** The status was that of the window's first start, but the probability was the highest over all starts, also those whose windows went on beyond the events that were fetched.

**Fix.** A match of an absence has the probability of its own window.

**Test.** `KeyStandingTest.aMatchOfAnAbsenceHasTheProbabilityOfItsOwnWindow`.
