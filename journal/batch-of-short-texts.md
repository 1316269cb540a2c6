# One batch of short texts killed a site

**Found by** a tester (a model). A CSV batch of 48,000 events with 40 flags of `Y` or `N` ran a member of 248 MB out of heap. The sender repeated it at the other two, which died as well.

**Cause.** Only a batch's body was budgeted, and four things made it take far more:

- Each text, choice and long probability was an object, about 77 bytes for a text that took 2 of the body.
- The table of values grew by copying, from a guess.
- The table was held until the core thread had sampled it, so many could wait at once. For a wide stream a body of 3 kB stands for two million missing values.
- Such small bodies were decoded on all the server's threads at once.

**Fix.**

- `PackedEvents` holds those values in the bytes that they are saved as, also when they are read back. Decoding stops with 413 once they alone exceed a log entry.
- `EventBuilder` makes the table once, from the body's lines. At 9 bytes a value it takes 38 MB at most: two million values from the body, and as many filled in.
- A batch waits as its encoding alone, and all that wait take at most 20 MiB (`BatchHandover`). More get 429.
- Bodies for wide streams count as larger, and so go to the one thread for large batches.

**Cost.** One more pass over each body, to count its lines. What is saved has not changed.

**Tests.** `RowLayoutTest.aTableKeepsNoObjectForAnyValue`, `BatchHandoverTest` and `EventRoutesTest.aBatchThatNoEntryCouldHoldIsRefusedBeforeItsEndIsRead`.
