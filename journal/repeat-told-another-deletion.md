# A repeated deletion told of another one

**Found by** a tester (a model). The repeat of a rule's `DELETE` under its `Idempotency-Key` answered with version 0 and instant 0, or with those of an earlier deletion. The repeat of a stream's `PUT` got 409 once the stream had gained a column.

**Cause.** The receipt was filled from the store, which did not yet have the deletion's batch. A stream's put was checked against the catalog before its receipt was looked for.

**Fix.** The receipt takes the deletion that was just applied. A put that has a receipt is not checked again.

**Tests.** `ChangeHandlerTest.theReceiptOfEachDeletionHasItsOwnVersionAndInstant`, `ConfirmedChangesTest.theRepeatOfAStreamsPutIsConfirmedAfterALaterColumn`.
