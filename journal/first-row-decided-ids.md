# The first row decided whether the others were repeats

**Found by** a tester (a model). Two exports of fixed width shared 100 rows, which were saved twice.

**Cause.** Without a header, the first row decided whether spaces are stripped, also for the ids. In joined files the first header decided for all.

**Fix.** Each row without a header decides that for its own id, and each header for its own rows. Always stripping is simpler, but would change the id of every row with one spaced text.

**Cost.** In a file without a header, a row that is spaced otherwise than the first gets a new id. The changelog has the upgrade step.

**Test.** `OneReadingTest.noOtherRowDecidesWhetherOneIsARepeat`.
