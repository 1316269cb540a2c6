# A grown file can lose the rows that it shares with an earlier file of its path

This bug is open, and no fix has been tried. A tester (a model) found it.

**How it showed.** Two switches had seen the same three calls. One's file was sent as `t.csv`, then the start of the other's under that name, and then all of the other's. `send` saved 2,003 of 2,006 rows, and exited with 0.

If a piece of the first file was sent from that path in its place, the shared rows are left out too. `send` then exits with 2, but calls all of the file's rows possible repeats.

**Cause.** A file that is known by its first row takes over all sendings from that path (`SentRows.recognize`), since a sending does not log again what the earlier ones have.

**What a fix needs.** A log must say whether its sending went on from the earlier ones of its path, or began another file. Without that, to take over fewer would double the rows of a file whose first row was mended.

**Test.** `SendAgainTest.aGrownFileKeepsTheRowsThatItSharesWithAnEarlierFileOfItsPath` is expected to fail.
