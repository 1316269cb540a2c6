# An alert said `removed` of a phone that was never listed

A tester (a model) found it on real processes.

**How it showed.** After three uploads, a match that was two hours late barred nobody.

**Cause.** Only the last upload but one was kept, so for a window before that, any entry counted as removed. `ActionCheck` accepted that.

**Fix.** From level 16 an upload brings the entries that it removes, and those are kept for the lateness. [One order](one-order-of-a-lists-changes.md) has the design and its cost. For one lateness after the upgrade, the uploads of level 15 are still judged as before.

**Test.** `ActionsTest`, whose test that was expected to fail now passes, and `OneOrderTest`. `ActionCheck` accepts `removed` only for an entry that a person has removed, or that a `put` has left out.
