# A backup could hold a part of a list

A tester (a model) suspected it from the code.

**Cause.** While a lost list is taken back from the sites, the log has only its older version and those entries that expire. A backup copied that, and would take the place of an earlier file with the whole list.

**Fix.** A backup gets 503 while the sites hold a version that can be taken back. One that only a single site holds stops no backup, as it never returns by itself.

**Cost.** If those sites are gone before the recovery ends, there is no backup until they return or the list is put again.

**Test.** `LostListTest.aRestoreThatOverlapsARecoveryLeavesNothingOfItsOlderList` checks the condition.
