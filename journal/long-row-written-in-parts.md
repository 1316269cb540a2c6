# A long row that was written in parts was set aside

**Found by** a tester (a model). A quoted note of 6,000 characters and several lines was flushed in two parts.

**Cause.** In a growing file an open quote was awaited for only 4,000 characters, so that a stray one does not hold up the rows below it.

**Fix.** That limit holds only if most lines below the quote are whole rows by themselves. Otherwise the row may have its full length.

**Test.** `SlowWritersAndLinesTest`.
