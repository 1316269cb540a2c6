# A restored case kept the figures of alerts that it no longer had

A tester (a model) suspected it from the code.

**Cause.** A case's probability, severity and last end only ever rose. A restore moves alerts between cases, and gave each the severity of the whole case that it left.

**Fix.** From level 13 a restored case takes its figures from the alerts that it gets, and one that gives up alerts takes them from those that are left.
It reads those only until they account for its old figures.

**What is left.** If a version's number has had several texts, a case's row does not tell which raised its alert. That alert keeps the severity of the case that it left, which may be too high.
The alert itself shows the right one. Reading it from there would change how a logged command is applied, and so takes a new feature level.
`RestoredHistoriesTest.aCaseHasTheSeverityOfItsAlertsThoughAVersionsNumberHasHadSeveralTexts` is expected to fail.

**Test.** `RestoredHistoriesTest` checks the figures after every restore.
