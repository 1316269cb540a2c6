# A restored rule counted as a user's

It was a documented limit.

**How it showed.** After an older backup, a newer one kept the older text. `--overwrite` mended that, and undid all other changes.

**Cause.** A restore put rules like any client, and the log could not tell who had.

**Fix.** From level 12 the restore tells the log which version it has put, and the date of the change that this stands for (`RestoredVersions`). A backup with a later change replaces it. A version still counts as a user's if the command is killed between the put and that note, or if it comes back from the sites.

**Test.** `RestoreAfterASlipTest.aRestoredRuleGivesWayToALaterBackupsButAUsersDoesNot`.
