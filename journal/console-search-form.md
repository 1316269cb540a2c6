# A search disagreed with its form

**Found by** a tester (a model). An export ignored a typed filter, a time in autumn's repeated hour moved, and the chart denied a listed revision.

**Cause.** The export read the address, a local time is ambiguous, and charts count no revisions.

**Fix.** An export submits the form, an untouched field gives what it was filled from, and the chart says what it counts.

**Cost.** None known.

**Test.** In `ConsoleMishapsTest`, `anExportAgreesWithTheForm`, `aTimeInTheRepeatedHourStaysAsItIs` and `aRevisionShowsOnItsOpenAlertAndInASearch`.
