# An upload kept what a restore or a recovery had brought back meanwhile

A tester (a model) found it, in four forms.

**How it showed.** A list was put while the coordinators took it back from the sites, or while a restore gave its entries their reasons. The put was confirmed, but the list kept 81 and 3,500 entries that the file lacked, and they raised alerts.
A restore during a recovery left 50 of 300 entries without their reasons for good, and a recovery during a restore left 50 of 80 removed entries in the list.

**Cause.** Both log each reason or expiry as an edit, and an upload keeps on top every edit that was made after it was asked for. A restore then gave reasons only to entries that no edit had touched.

**Fix.** From level 14, an upload keeps only users' edits, and the expiries that those have set. A recovery keeps those of its own entries. It overrules a restore's earlier edits, and later ones have no effect until it ends, so their reasons take a second restore.
At any level from 12, a restore also gives its reason to an entry that was only brought back during the last upload.
Stopping those edits when an upload begins would have needed no level, but leaves the time for which its file arrives, and loses the expiries if the upload is abandoned.

The property test then found that an interrupted restore can give a list the very number and date of the backup's version, so that the next one brought no reasons back. Such versions are now compared by their contents.

**Tests.** `ListHandlerTest.anUploadDropsWhatARestoreHasBroughtBackMeanwhileAndKeepsAUsersEdits`, `LostListTest.aRestoreThatOverlapsARecoveryLeavesNothingOfItsOlderList` and `RestoredListsTest`.
