# A restored alert's rise was wrong

**Found by** a tester (a model). In a cluster whose columns lay in other places, `/rise` answered 500 or gave wrong steps.

**Cause.** The restore moves the evidence to the cluster's columns, but the rule's version keeps those of the backup.

**Fix.** The evidence is laid out for its rule when it is read (`EventLayouts.asReadBy`). That also mends what was restored earlier.

**Cost.** None was measured.

**Test.** `RestorePlannerTest.historyShadowsAndEvidenceSurviveAClusterWithOtherVersionsAndColumns`.
