# A lag that had just begun logged a needless gap

**Found by** the ordeal, with seed 960610010137. While one site was away for over an hour, a healthy one got a `gap`.

**Cause.** A key that waits only for an absent site is not evaluated, so its note of when it was last safe from expiry was minutes old. A rule's new lag, or a rescan, then counted as just as old.

**Fix.** A lag counts from its own beginning, and a rescan first brings the note up to date (`LaneState.noteIfSafeFromExpiry`). We did not measure the cost.

**Tests.** In `RescanGapTest`, `aLagCountsAgainstALongPendingKeyOnlyFromItsBeginning` and `aPassOverALongPendingKeyOwesItsHeardSiteNoGap`.
