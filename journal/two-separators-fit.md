# A file without a header was split at its decimal commas

**Found by** a tester (a model). `385911000000;100,50` was loaded as the key `385911000000;100` and the limit 50.

**Cause.** The first separator that gave one row the right number of cells won.

**Fix.** A separator counts if it fits over half as many of the first rows as the best one. If two count, the file is refused and `--separator` is named.

**Test.** `OneReadingTest.twoSeparatorsThatFitMustBeToldApart`.
