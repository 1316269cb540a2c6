# A restore made retention delete the newest alerts

**Found by** a tester (a model). A new cluster raised 150 alerts, and then got the backup of a full log. Seconds later all 150 were gone, with their cases.

**Cause.** Retention trims by offset, and the restored records lay after the cluster's own.

**Fix.** A run of restored records does not count against a younger record before it.

**Cost.** The log can exceed its size by that of the backups, until those records expire.

**Test.** `RestorePlannerTest.retentionCountsRestoredRecordsAndRemovesNoYoungOneBeforeThem`. It had expected the young record to go for size.
