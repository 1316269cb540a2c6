# A restored alert lost the values that its rule had looked up

A tester (a model) found it on real processes.

**How it showed.** A rule had been deleted before the backup. In a new cluster its alert's event had no price, and its rise ended at 0.

**Cause.** Those values lie in hidden columns of the stream, which only a rule's put added. The restore left out each column that the cluster lacked.

**Fix.** From level 16 each version that a restore brings into the history adds its hidden columns. They count against the stream's limit, as they did in the cluster that was backed up.

**Test.** `RestorePlannerTest.anAlertKeepsWhatItsRuleHadLookedUp…`.
