# An old offer unbarred a fraud, and a case did not show its key's bar

**Found by** a tester (a model). The offer outlived a change of the verdict, and covered another case's bar. After a reload there was none.

**Cause.** Bars were looked up once, at the verdict, and only on the lists of running rules.

**Fix.** A case shows every list that has its key now, and can remove it. The offer covers only what alerts and this case have added. A click first checks that the verdict and the entry are as shown.

**Cost.** One call for each list with entries, after the card is shown. The check and the removal are two calls, so a bar that is made between them is lifted.

**Test.** `ConsoleTruthTest`.
