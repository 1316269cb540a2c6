# An export to a full disk exited with 0

**Found by** a tester (a model). Exports stopped within a line, and said nothing.

**Cause.** Any failed write was taken for a reader that had gone.

**Fix.** Every command fails if its output failed and is no pipe (`StandardOutput`).

**Test.** `StandardOutputTest`.
