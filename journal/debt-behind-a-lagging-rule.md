# A returned site got a gap every five minutes while a rule lagged

**Found by** the ordeal, with seeds 950800010024 and 2000800010076.

**Cause.** The log drops the debt of a site's absence when that site is settled further. No site is settled beyond a lagging rule, so the debt stayed while such a rule stood still. It grew old, got a `gap`, and went on from that gap's end.

**Fix.** Once the site is back and all checkpoints have passed its return, `GapTracker` settles it by one more beat. What the lagging rule loses has its own gaps, as when it moves.

**Test.** `LaggingRuleTest.aSiteThatReturnsWhileItStandsStillOwesNothingForItsAbsence`.
