# Bugs in the Raft libraries

Each case needs only its library on the class path, and runs as a single source file, such as `java -cp ... RatisBugs.java vote`.
None has been sent to its maintainers yet.

| case | versions | expected | seen |
| --- | --- | --- | --- |
| `RatisBugs vote` | Ratis 3.2.2 and 3.3.0 | A follower either refuses a candidate that lacks entry 2, or does not confirm entry 2. | It grants the vote and answers `SUCCESS`, so a committed entry can be lost. While one batch waits for the disk, the next is accepted but not yet in the log that the vote is held against. |
| `RatisBugs refill` | Ratis 3.3.0; 3.2.2 passes it | A follower that returns with an empty disk is filled again. | It has no entry after 15 s. The likely cause is that the leader never goes back below what the follower once confirmed. |
| `RatisBugs replay` | Ratis 3.2.2 and 3.3.0 | After a restart, the segment cache keeps to its limit of 16 MB. | The heap holds 245 MB, which is the whole log. No segment is evicted until a new one has been closed. |
| `JRaftBugs memory` | SOFAJRaft 1.4.1 | With `maxLogsInMemoryBytes` set, a restarted leader and a follower that is far behind commit again. | After 15 s the follower has 11 of 32 entries and nothing is committed. It frees memory only for applied entries, and none is applied until it has them all. |
| `JRaftBugs signal` | SOFAJRaft 1.4.1 | Flight Recorder can profile a node. | 18 files appear in the working directory in 5 s. The library handles `SIGUSR2`, by which the JVM suspends threads. |

The [earlier notes](../replication-on-ratis.md#bugs-that-tests-found) name two more stalls of Ratis 3.2.2, in its appender's rewinds and after a snapshot. They
depend on timing, and we have no small reproduction of either.
