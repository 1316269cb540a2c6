# The shadows' log was read from the alert log's first offset

**Found by** a tester (a model). Once retention had trimmed the alert log, `insitu alerts --shadow` got 416, and later showed 25 of 418 alerts.

**Cause.** Without `from`, a read began at the alert log's oldest offset, whichever log it was for.

**Fix.** Each log is read from its own.

**Test.** `CoordinatorRoutesTest.withoutAnOffsetEachLogIsReadFromItsOwnBeginning`.
