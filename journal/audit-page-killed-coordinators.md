# A page of the audit trail killed two coordinators

**Found by** a tester (a model). After 1,000 puts of rules of 60 kB, `insitu audit --limit 1000` ran coordinators of 248 MB out of heap.

**Cause.** A page was limited only by its number of records, and a record holds the rule's text.

**Fix.** It also ends at 1 MiB, with `next`.

**Test.** `AuditTrailTest.aPageOfLargeRecordsEndsEarly`.
