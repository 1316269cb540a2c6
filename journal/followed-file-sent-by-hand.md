# A followed file that was also sent by hand was doubled

## How it showed

It was a known limit, with an expected failure in `WatchTest`.

## Cause

`send` and `--watch` each kept a record that the other did not read.

## Fix

`--watch` also logs its batches in the user's state folder, and looks there for sendings of a file before each parcel (`SharedLogs`). A row is passed over only once its site has confirmed the key.

Without that folder, as on another machine, nothing can tell an old row of a changed file from a new one: a site knows batches by key, and has neither the columns that were left out nor the files that rows came from.

## Cost

`--watch` takes one more digest, and 8 more bytes for 134 minutes, for each row. If it is restarted between two wholly equal rows, of which only the first was sent by hand, it takes the second for the first.

## Test

`WatchTest.aFollowedFileThatIsAlsoSentByHandIsSavedOnce` and `aFileIsSavedOnceIfItIsSentByHandWhileItsFollowerIsStopped`.
