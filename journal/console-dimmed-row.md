# A dimmed row acted on another list

**Found by** a tester (a model). Remove took its entry from the list that was still loading.

**Cause.** The button asked which list was open.

**Fix.** Rows know their list, and nothing that is being replaced can be used.

**Cost.** None known.

**Test.** In `ConsoleMishapsTest`, `theRowsOfTheLastListDoNothingWhileTheNextLoads`.
