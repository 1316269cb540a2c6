# A follower missed changes to what it had read

**Found by** a tester (a model). One block of a file came a second late, and 1,025 of 6,000 rows were never saved. Nor was a row that was mended in place.

**Cause.** While a file was open, only its last kilobyte was compared. Its new stamp then went into the bookmark, so no later look compared the rest.

**Fix.** A file counts as read at a stamp only if each byte was read or compared after that stamp was taken (`ReadPart`). Each pass keeps a CRC-32C, and a new stamp has the read part compared, 8 MB at a step. A file that is still open when it settles is compared once more, as two writes can share a date.

A line with 512 zero bytes in a row is now a mistake. A hole in a column that the stream leaves out had joined the start of one row to the end of another, which was saved.

We rejected opening the file anew at each change, which takes a SHA-256 of every line each time. We also rejected waiting at a hole: a crash can leave one for good in a file that goes on growing.

**Cost.** Up to 8 MB of reads for each pass and step while a file changes, and each step is followed by a pause of 30 times its length. By arithmetic, a change in a file of 1 GB is found within about a minute. [The times](warnings-that-stopped.md) are as before. The line with the hole is set aside, although its rows are saved later.

**Test.** `ChangedInPlaceTest`, with seeded orders of blocks, mends and restarts.
