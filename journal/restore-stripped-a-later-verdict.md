# An older verdict took the alert of a later one

**Found by** a tester (a model). An alert was raised again after a loss, and its new case was closed as fraud. The restore moved it to the backup's false alarm.

**Cause.** A closed case of the backup always got its alerts.

**Fix.** Of two cases with one alert, `CaseMerge` gives it to the one whose status was set last.

**Cost.** None was measured.

**Test.** `RestoredHistoriesTest`.
