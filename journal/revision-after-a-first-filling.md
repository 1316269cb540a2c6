# A revision counted events as they were before a list's first filling

**Found by** a tester (a model).

**How it showed.** An alert left out site A. Its rule's list was then filled for the first time, and site B was cut off before A returned. The last revision counted an event of B that the list excuses, or lacked one that it brings in.

**Cause.** For a site that is away, a revision takes the events that were logged with the alert. Those were selected under the empty list.

**Fix.** `LoggedWindow` ignores what was logged before one of the rule's lists was first filled. The revision then waits for B.

**Test.** `RevisionAfterAFillingTest`.

## What is left

The log dates a list's versions only back to the one before its last upload. So a first filling is overlooked if a further change and then an upload follow it before the revision. The test has that as an expected failure.

We first ignored the logged events in that doubt too. A tester showed that two uploads of a list that was filled long ago then cancelled a revision which needed a removed site's events. The mend would be to store the date of the filling.
