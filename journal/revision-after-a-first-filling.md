# A revision counted events as they were before a list's first filling

**Found by** a tester (a model).

**How it showed.** An alert left out site A. Its rule's list was then filled for the first time, and site B was cut off before A returned. The last revision counted an event of B that the list excuses, or lacked one that it brings in.

**Cause.** For a site that is away, a revision takes the events that were logged with the alert. Those were selected under the empty list.

**Fix.** `LoggedWindow` ignores what was logged before one of the rule's lists was first filled. The revision then waits for B.

**Test.** `RevisionAfterAFillingTest`.

## The date of the filling

The log dated a list's versions only back to the one before its last upload, so two uploads hid a first filling. From feature level 15 the list's head keeps that date.

We first ignored the logged events in that doubt too. A tester showed that two uploads of a list that was filled long ago then cancelled a revision which needed a removed site's events.
