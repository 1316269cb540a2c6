# A comment made a restore drop a verdict

**Found by** a tester (a model). A case had been assigned and closed as fraud. After a loss somebody commented on it, and the restore left it open and unassigned.

**Cause.** The side with the later edit of any kind decided the status and the assignee.

**Fix.** `CaseMerge` merges the histories, and takes each from the latest edit that sets it.

**Cost.** None was measured.

**Test.** `RestoredHistoriesTest`.
