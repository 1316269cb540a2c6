# A repeated deletion named an earlier one

A tester (a model) found it.

**How it showed.** The repeat of a rule's deletion under its `Idempotency-Key` gave the version and the instant of the deletion before, or none.

**Cause.** The receipt was read from the store before the deletion had been written there.

**Fix.** `RuleHistory` remembers its last deletion.

**Test.** `ChangeHandlerTest.theReceiptOfADeletionNamesThatDeletion`.
