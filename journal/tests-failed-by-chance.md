# A test of deadlines failed by chance

**Found by** `IdentityTest`. It reported late alerts in some runs, and its assertion did not say which.

**Cause.** A dozen test JVMs with real nodes shared sixteen cores. Besides, about sixty properties drew new cases in each run.

**Fix.** Each such JVM waits for cores of its own (`tools/own-cores`), those of deadlines run before all others, and `FixedSeeds` gives each property a seed. The test's limits, load and assertion are as they were, and its message now has the bench's report.

**Cost.** All tests take longer; [their page](../docs/tests.md) has the time.

**Test.** `IdentityTest`, `FixedSeedsTest`.
