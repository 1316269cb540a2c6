# A standby held memory and disk that it did not need

**Found by** a tester (a model), in [a long run](promises.md#check-14). 95 s after it gave up its shards, a coordinator held 312 MB of `SentIndex`. It also kept the snapshot from which it had been rebuilt.

**The memory is no leak.** The index belongs to the log, and not to a shard. It drops a chunk at the third `Settled` record after its last use, and the lead logs one each minute. So a standby holds for up to three minutes what it held as the owner, and never more chunks than that. This is from the code and its test; the long run was not repeated.

**The disk was one.** The Raft library closes only the snapshot that it starts with, and deletes none that is open. `StateMachineBridge` closes one that was installed later.

**Tests.** `SentLogTest.theIndexOfASiteIsDroppedOnceNobodyAsksAndAfterASnapshot`, `StorageTest.aSnapshotRefillsAnEmptyMemberShortensARestartAndIsChecked`.
