# A second restore dropped alerts

**Found by** a tester (a model). An older and then a newer backup went into a cluster with alerts of its own. 10 of 20 alerts never came back, and were reported as `present`.

**Cause.** A record whose offset was taken had one spare offset, worked out from its backup's size. If another backup had used that, the planner took it for this record.

**Fix.** A record is present only if the log has that match or that gap (`RecordPlacer`). Any other goes to offsets that are vacant. So does [an alert within the `QUIET` of another](restore-left-out-a-quieted-alert.md).

**Cost.** Each lacking alert takes a lookup of its key, where only those of the last hour did. That was not timed.

**Test.** `RestoredHistoriesTest`.
