# A retried upload lost changes that came before an expiry

A tester (a model) found it on real processes, in the first fix of [the order of changes](one-order-of-a-lists-changes.md).

**How it showed.** During a `put`, an alert said `present`, a `PATCH` removed an entry that only the file had, and another entry expired. The coordinator then died. The second try undid the first two.

**Cause.** A second try finds its floor by date, and went by the last change of a user. So it took the expiry's version, and the two changes, which had made none, lay under that.

**Fix.** From level 16 it goes by each version's own date.

**Test.** `OneOrderTest`. Its uploads had remembered their floor, which only a first try does. They now find it as a second try does.
