# A test of allocations failed on some machines

**Found by** `FetchedEventsTest`, which counted 772 bytes for an event in place of 308.

**Cause.** Jazzer instruments every class in its JVM, and its hooks allocate. The tests of `protocol` and `rules` shared one JVM with their fuzzers, in the order of the file system. So it depended on the machine whether a test ran on instrumented code.

**Fix.** As in the other modules with a fuzzer, each class has a JVM of its own. Classes run in the order of their names everywhere. The test is unchanged.

**Test.** With `-Dsurefire.runOrder=reversealphabetical`, `HostileBytesTest` and `FetchedEventsTest` failed before, and pass now.
