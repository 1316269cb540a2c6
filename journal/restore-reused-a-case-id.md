# A restore gave a case's id to another key

A tester (a model) found it.

**How it showed.** An analyst closed the case that he had read, with its `ETag`, and so closed another key's.

**Cause.** The restore had joined his case with the backup's, and then took its id for unused.

**Fix.** The id of a dissolved case stays taken. The cluster's own case keeps its id if the backup's can't have its own.

**Test.** `RestoredHistoriesTest` checks that no id changes its key.
