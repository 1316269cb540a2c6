# A restore took a closed case's alerts out of it

**Found by** a tester (a model). Of 100 cases with nine notes and a verdict each, three came back with no alerts, beside a new open case.

**Cause.** A case is saved in parts of eight edits, and a piece of the file can end between two parts. Only the parts in the same piece got the edit that decides the status. So the part with the alerts left the case open, and the later one closed it and moved them out.

**Fix.** The pass that checks the file notes the deciding edit of each case that goes on in another piece (`SplitCases`), and each of its parts gets that. The file is unchanged, so older backups gain too.

**Test.** `RestorePlannerTest.aClosedCaseKeepsItsAlertsWhereverThePiecesEnd`.
