# A restore undid edits of a list

A tester (a model) found it.

**How it showed.** Entries that were removed during a restore came back, and one that was made lasting got its old expiry. A restore that was interrupted, and run again after any edit, left all entries without their expiries.

**Cause.** Reasons and expiries were put back by unconditional edits, and only if nobody had changed the list before.

**Fix.** An entry gets them only if it still comes from an upload of the backup's version, and from level 12 the log checks that again (`only_over`). The upload is dated before the comparison, so later edits stay on top of it. An older backup's reasons go only to a list that has come back from the sites.

**Test.** `RestoredListsTest`.
