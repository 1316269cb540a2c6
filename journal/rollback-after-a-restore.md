# A rollback after a restore changed nothing

A tester (a model) suspected it. A restore into a new cluster puts the backup's last text as a new version. So the last version that had ended had the text in force, and `rules rollback` put that.

**Fix.** Without a number, the command takes the last ended version with another text, and fails if there is none.

**Test.** `RuleStatusTest.aRollbackPassesOverAnEndedVersionWithTheTextInForce`.
