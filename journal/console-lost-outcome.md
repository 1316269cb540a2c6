# A change's outcome was lost when its user moved on

**Found by** a tester (a model). A refused close showed nowhere, and a saved rule left a false draft.

**Cause.** Answers were handled only while their case or rule was open.

**Fix.** Rows and drafts are brought up to date in any event, and an outcome that is out of sight becomes a notice.

**Cost.** A notice to dismiss.

**Test.** In `ConsoleMishapsTest`, `anOutcomeReachesAUserWhoHasMovedOn` and `aSaveLeavesNoDraftThoughItsUserHasMovedOn`.
