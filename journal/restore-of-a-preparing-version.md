# A restore put a refused version in force

**Found by** a tester (a model). A backup was taken while a version prepared, in a set that was then refused. A restore for another reason made that version live, alone.

**Cause.** A backup wanted the newest version of each rule, although a version that is preparing may never become live.

**Fix.** A cluster that has heard of the put, and has not made it live, answers `abandoned`, and the version that was in force stands for the rule. It does too if the restored put is refused. A backup wants no member of a set that lacks another.

**Test.** `RestoredRulesTest`.

## What is left

The put of an older backup's restore counts as news of the rule. So if a newer backup is restored after it, a version that was preparing in that one is taken for abandoned, and the one before it stays in force. It must be put again. We found this by reading.

We tried dating such a put by the change that it restores. But the log forgets a refused version at the next put, so a second restore then put that version in force, which is worse. `RestoredRulesTest` has both cases, and the first is expected to fail.
