# A list was dated minutes ahead

A tester (a model) found it on real processes.

**How it showed.** After 100,000 bars had come back from a site, the list's `changed_at` was over a minute ahead. A phone that a `put` then left out said `removed` for new calls. Over 1,000 bars a second did the same, and could then count as later than a `put`.

**Cause.** Each version is dated at least a millisecond after the last, and each expiry, reason or bar made one. A removal had its version's date.

**Fix.** From level 16 a recovery is one version, a backup's reasons come 500 to a version, and a `put` removes as of when it was asked for. Actions share a date once the list is 250 ms ahead, so sites now order versions by date and then by number.

Letting all actions of one millisecond share a date would have made `Seen-Changed-At` inexact under any load. Letting them share a version would change one that a site may already have.

**Test.** `ActionsTest.aBurstOfBars…`, `ActingRuleTest.barsReachEverySiteWhile…` and `LostListTest.aBackupsReasonsComeBackInOneVersion…`.
