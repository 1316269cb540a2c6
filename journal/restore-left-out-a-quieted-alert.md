# A restore left out an alert within another's QUIET

The [check of the promises](promises.md) found it.

**How it showed.** After a loss, late events made another hit of a `QUIET` span the one that was alerted again. The backup's alert, which readers had seen, never came back: 14 of 2,649.

**Cause.** The restore held old alerts to the rule for new ones.

**Fix.** Only its own match stands for an alert (`RecordPlacer`). The log can so hold two alerts of a key within `QUIET`. Both were published before, and no reader gets either again.

**Test.** `RestorePlannerTest`, and `RestoredHistoriesTest`, which now draws such alerts.
