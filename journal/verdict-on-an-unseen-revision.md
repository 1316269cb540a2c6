# A verdict covered a revision that nobody had seen

A tester (a model) found it. An analyst read a case of 90%, a revision made that 96%, and the verdict with the old `ETag` went through.

**Cause.** The tag counted a case's changes and alerts, and a revision is neither.

**Fix.** From level 13 a case counts its revisions, those from a restore too. The tag of a revised case has a third number, which a verdict must match. Other tags are as before.

**Test.** `CaseHandlerTest.anUnseenRevisionStopsAVerdictFromLevel13`, and `ConsoleMishapsTest.aRevisionShowsOnItsOpenAlertAndInASearch`.
