# A restored case kept the figures of alerts that it no longer had

A tester (a model) suspected it from the code.

**Cause.** A case's probability, severity and last end only ever rose. A restore moves alerts between cases, and gave each the severity of the whole case that it left.

**Fix.** From level 13 a restored case takes its figures from the alerts that it gets, and one that gives up alerts takes them from those that are left.
It reads those only until they account for its old figures.

If a version's number has had several texts, a case's row does not tell which raised its alert. From level 14 the merge reads that from the alert's record. An alert whose record has expired keeps the severity of the case that it left.

**Test.** `RestoredHistoriesTest` checks the figures after every restore.
