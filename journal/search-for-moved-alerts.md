# Searches took a moved alert for newer than it is

It came with restores, and the manual named it as a limit.

**Cause.** A search went by falling offsets. In a cluster that has raised alerts of its own, those lie before the backup's, and the backup's oldest are moved after its newest.

**Fix.** A search cuts the log where restored runs begin and end, and takes the stretches by the age of their last records (`SearchOrder`). `next` is still an offset, and names a place in that order.
Merging single records by `raised_at` would need a cursor for each stretch, since those dates rise only roughly.

**Cost.** One read for each stretch and page. After such a restore, a search's offsets need not fall. Stretches that overlap in time are not interleaved, and a restore that is under way can reorder them between two pages.

**Test.** `RestorePlannerTest.aSearchFindsMovedAlertsInTheOrderInWhichTheyWereRaised`.
