# A paused coordinator undid later changes of lists and tokens

## How it showed

A tester (a model) found it on real processes. `lists add` timed out at a paused coordinator and succeeded at the next, and the entry was then removed. When the first woke, it added the entry again. In the same way it put an old file back, and revoked a new token.

## Cause

Only changes of rules were dated, and only those of cases had an identity.

## Fix

Every change is now one `ClientChange`, with the request's identity and the instant at which it was asked, and [the log decides it](../docs/architecture.md#clients-changes).
The identity stops a second try of a request that was decided. The date stops the only try of one that was given up. Neither is enough alone: clocks differ, so dates allow half a second.
A refusal is kept too, or a held-up try could succeed after its client was told that nothing changed.

## Cost

Feature level 12. Up to three rows of about 50 bytes for each change, which are kept for good like its audit record. A command makes one more call, to read cluster time.
For a few seconds after a pause, a coordinator answers 503 to a call without `Asked-At` if the same thing was changed since that pause began.

## Test

`ChangeHandlerTest`, and `ConfirmedChangesTest.concurrentChangesOutlastPausesAndKillsOfCoordinators`.
