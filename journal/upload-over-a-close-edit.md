# A retried upload replaced an edit of the same half second

A tester (a model) found it.

**Cause.** An upload was ordered among edits by its `Asked-At`, with half a second allowed for clocks. An edit within that counted as earlier, unless the upload had already arrived.

**Fix.** The command line and the console read the list before their first try, and send its `changed_at` as `Seen-Changed-At`. Each version has a later one, so no clock is needed: every later edit stays on top.
It costs one call. Older coordinators ignore the header.

**What is left.** A program that sends only `Asked-At` keeps the half second. A date alone can't order two changes that different clocks have dated so close together.
`ListUploadTest.soDoesOneThatCameAMomentAfter` is expected to fail.

**Test.** `ConfirmedChangesTest.anUploadKeepsAnEditThatCameJustAfterItWasAskedFor`.
