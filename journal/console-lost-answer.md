# A lost answer doubled a comment

**Found by** a tester (a model). After a reload the draft was saved again. A repeated close of a reopened case silently did nothing.

**Cause.** A change's identity was kept in memory, and regardless of the case's state. A repeat's answer was not looked at.

**Fix.** It is kept with the tab, for one state of the case. A draft ends once the history has it, and an overtaken change says so.

**Cost.** None known.

**Test.** In `ConsoleMishapsTest`, `aCommentWhoseAnswerWasLostIsNoDraftAfterAReload` and `aRepeatedCloseSaysThatTheCaseWasReopened`.
