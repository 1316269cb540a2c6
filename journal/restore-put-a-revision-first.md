# A restore put a revision before its alert

**Found by** a tester (a model). A reader that kept the last record of each id ended with the unrevised probability.

**Cause.** The alert's offset was taken, so it was moved to just before the gap. Its revision kept its old offset.

**Fix.** `RecordPlacer` moves such a revision too. One that only a second, newer backup has still comes first, as no offset is left after its alert.

**Test.** `RestorePlannerTest.aRevisionIsMovedWithItsAlert`.
