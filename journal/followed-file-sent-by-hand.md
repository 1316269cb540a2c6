# A followed file that was also sent by hand was doubled

## How it showed

It was a known limit, with an expected failure in `WatchTest`. After the first fix, a tester (a model) still doubled rows with a mended first row, a parcel that was under way, a half-written row and rows without times.

## Cause

`send` and `--watch` each kept a record that the other did not read. Then the follower had a matching of its own, which knew fewer cases, ran only when a parcel was read, and forgot what it had matched.

## Fix

`--watch` also logs its batches in the user's state folder, and each try at a parcel looks there for sendings of its file, with the code that `send` uses (`SentByHand`). A row is passed over only once its site has confirmed the key.
The ledger keeps which rows were matched, so an equal row that comes later is another event. A lock makes the two take turns (`FolderLock`). It is for the whole folder, as `WatchPropertyTest` showed that they may know one file by two names, and `send` takes it even before any follower has come.
Both also lock the file's first row, since a copy that was sent from another folder took no turns, and was doubled.
A follower's log names its file's path. Without that, a tester (a model) doubled a file that had lost its first row, which the follower refused and `send` did not know.

Without that folder, as on another machine, nothing can tell an old row of a changed file from a new one: a site knows batches by key, and has neither the columns that were left out nor the files that rows came from.

## What is left

A pipe takes no turns: it may stay open for ever, and would stop the follower for as long. Nor does a copy from elsewhere that has another first row.
One lock for all files would cover that, but then any long `send` would make every follower's alerts late. `SendAndWatchTest.aCopyIsPipedWhileItsFollowerCatchesUp` is expected to fail.

## Cost

`--watch` takes one more digest, and 8 more bytes for 134 minutes, for each row. It waits while a file of its folder, or a copy of one, is sent by hand.

## Test

`SendAndWatchTest`, `FolderLockTest` and `WatchPropertyTest`.
