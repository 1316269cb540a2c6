# A reopened case swallowed a verdict

A tester (a model) found it.

**How it showed.** A key's second case was closed as fraud, and its first reopened. A restore into an older copy left one open case, and no verdict.

**Cause.** Cases came by their ids, so the reopened one was joined with the second just before that would have been closed.

**Fix.** Closed cases come first (`RestorePass`). The command reads the file once more for that.

**Test.** `RestorePlannerTest.aVerdictComesBackBesideAnEarlierCaseThatWasReopened`.
