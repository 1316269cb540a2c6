# Two restores at once lost alerts

A tester (a model) found it.

**How it showed.** One restore said `moved` for alerts that were not there. A second backup's revision came before its moved alert. And a moved alert that was older than the longest `QUIET` came back twice.

**Cause.** Both restores planned for the same vacant offsets, and the log skipped those that were taken. Moved records filled the vacant range from its top. The planner trusted an index that forgets.

**Fix.** From level 12 the log takes a plan's records only while no other plan's have come between, and the coordinator otherwise plans again (`RestoreHandler`). That costs one more round trip for each piece. Moved records fill the range upwards, and old ones are looked up in the log itself.

**Test.** `RestoredHistoriesTest` interleaves two restores by chance. `RestorePlannerTest` has the other two cases.
