# A restore closed an alert that nobody had seen

**Found by** a tester (a model). After the coordinators went back to an old copy, a later alert joined a case that was open in that copy. The restore then closed that case as a false alarm, with both alerts.

**Cause.** The merge set the status, and left the case's alerts where they were.

**Fix.** A verdict covers only the alerts that its case had. When `CaseMerge` closes a case, it moves all alerts to the key's open case, and each part of the backup's case takes its own back. So the parts' order does not matter. This needs feature level 12; `Level10CaseMerge` replays older logs.

**Cost.** One command can move all alerts of a case, however many.

**Test.** `RestoredHistoriesTest`.
