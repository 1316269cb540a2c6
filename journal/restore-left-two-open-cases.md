# A restore left a key two open cases

**Found by** a tester (a model). Both the backup's case and the one opened since the loss had a comment.

**Cause.** Only an untouched case of up to 1,000 alerts was merged into another.

**Fix.** `CaseMerge` joins any two open cases of a key, with their edits.

**Cost.** One of the two ids is gone, and answers 404.

**Test.** `RestoredHistoriesTest`.
