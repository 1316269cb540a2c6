# An entry that expired during an interrupted restore stayed for good

A tester (a model) suspected it from the code.

**Cause.** A restore puts a list's entries, and then their expiries. If it stopped between the two and the list was then edited, its repeat sent only the expiries that had yet to pass.

**Fix.** It sends all. One that has passed is set only where the entry is still the restored one, which the coordinators then remove.

**Test.** `RestoreAfterASlipTest.anEntryThatHasExpiredSinceAnInterruptedRestoreDoesNotStay`.
