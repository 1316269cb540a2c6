# Rows above a header passed for a title

**Found by** a tester (a model). A file that was rotated under its writer had 15 rows and then a header. They were neither saved nor set aside.

**Cause.** Up to 20 lines above the header were left out unread.

**Fix.** If one of them is a good row under that header, the file is refused, as it already was with more of them. `--columns` reads both parts. We do not read them by the header below, since a writer that restarts may have changed its columns.

**Cost.** A title that would be a good row, as `Exported by,Ana` is over two columns of text, is refused too. A tester (a model) showed that 0.8.0 read such a file rightly. Nothing tells it from a row, so the changelog names it.

**Test.** `OneReadingTest.rowsAboveTheHeaderAreNoTitle`.
