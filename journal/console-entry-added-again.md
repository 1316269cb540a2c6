# Adding an entry again dropped its reason

**Found by** a tester (a model). Its expiry went too.

**Cause.** The form replaced the entry unseen.

**Fix.** It reads the entry first, and asks. The two calls are not atomic.

**Cost.** One more call.

**Test.** In `ConsoleMishapsTest`, `addingAnEntryAgainKeepsItsReason`.
