# A decimal key was refused under its column's name

**Found by** a tester (a model). `insitu events amount 99.99` got 400.

**Cause.** The key was called `amount * 100`, after the way in which it is held.

**Fix.** People see and give the column's name. Nodes still use the other among themselves, so that builds can be mixed.

**Test.** `UnusualKeysTest`.
