# A retried upload replaced an edit of the same half second

A tester (a model) found it.

**Cause.** An upload was ordered among edits by its `Asked-At`, with half a second allowed for clocks. An edit within that counted as earlier, unless the upload had already arrived.

**Fix.** The command line and the console read the list before their first try, and send its `changed_at` as `Seen-Changed-At`. Each version has a later one, so no clock is needed: every later edit stays on top.
It costs one call. Older coordinators ignore the header.

**Test.** `ConfirmedChangesTest.anUploadKeepsAnEditThatCameJustAfterItWasAskedFor`.

## Programs that send only `Asked-At`

We had held that a date alone can't order two changes that different clocks have dated so close together. But the date comes from a coordinator, which can choose it.

| option | what decided |
| --- | --- |
| Drop the half second | An edit that a fast clock has dated would outlive an upload that was asked for after it. |
| Hold each edit's answer until its date has passed on every clock | Each edit would take a second. |
| **Give out no `now` before any list's last change, and drop the half second** | `GET /v1/streams` waits for the log, for half a second at most, and only in a cluster with lists. |

A later edit is dated after that instant, unless its coordinator's clock lags by more than the time between the two calls. The upload has then had no answer yet, so either order is right.
A coordinator without a majority still answers, from what it has. `ListUploadTest` has both orders.
