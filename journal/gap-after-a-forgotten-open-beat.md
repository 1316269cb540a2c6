# A takeover during a long lag logged a needless gap

**Found by** the ordeal, with seed 970610000608. Healthy sites got a `gap`.

**Cause.** While a rule lagged, a lead woke from a pause and logged how far each site was settled. That record replaces the last one. For the sites that it took for away, it repeated the settled beat but dropped the first open one. So the next owner took events that had long been judged for expired.

**Fix.** `GapTracker` repeats both, which costs one more number for each such site.

**Test.** `GapTrackerTest.aSiteThatIsAwayKeepsItsFirstOpenBeat`.
