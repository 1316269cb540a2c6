# Mending the first row of a file without times saved it again

**Found by** a tester (a model). 199 rows were doubled with no warning.

**Cause.** Such a file is known by its first good row. With another one it looked like a log that was truncated and begun anew.

**Fix.** If most of the first 1,000 rows that were read are still there, it is the same file. In its old place on the disk it is refused, and in a new one it gets the warning for a copy.

**Cost.** A row that occurs several times counts only on its old line, or a new log of few different rows would be refused too. Our first fix compared all rows by their lines, and a tester (a model) doubled a file by deleting its first row.

**Test.** `ChangedInPlaceTest.aFileWithoutTimesIsRefusedIfItsFirstRowChanges`.
