# Edits that moved a long rule to another lane

**Found by** a tester (a model). A rule moves to another lane on the same archive if its `SETTLE` becomes longer than five minutes, or if it gains `FROM NOW`. Three checks looked only at one lane.

| how it showed | fix |
| --- | --- |
| A shortened window that was taken back within seconds counted anew, and missed its match. | From feature level 14, `LaneChoice` asks the rule's retired versions in all lanes with the same archive and instant. |
| A window that grew by an hour twice kept its `counts_from`, although events had expired. Its match got a `gap`. | The same. |
| A longer `SETTLE` was refused while a site was cut off. | `MissingEvents` takes a window in any lane with that archive for the site's word. |

**Tests.** `RuleMeaningTest.aShorterWindowInAnotherLaneCanBeTakenBackToo` and `soItDoesIfItMovesMeanwhile`, which also hold level 13 to its old choices, and `LongerWindowTest.aLongerSettleNeedsNoWordOfACutOffSiteUnlessTheWindowGrowsToo`.
