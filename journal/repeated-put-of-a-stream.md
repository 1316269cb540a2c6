# The repeat of a stream's put was refused

**Found by** a tester (a model). Under its `Idempotency-Key`, it got 409 once the stream had gained a column.

**Cause.** It was checked against the catalog before its receipt was looked for.

**Fix.** A put that has a receipt is not checked again.

**Test.** `ConfirmedChangesTest.theRepeatOfAStreamsPutIsConfirmedAfterALaterColumn`.
