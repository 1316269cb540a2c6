# A restore put a refused version in force

**Found by** a tester (a model). A backup was taken while a version prepared, in a set that was then refused. A restore for another reason made that version live, alone.

**Cause.** A backup wanted the newest version of each rule, although a version that is preparing may never become live.

**Fix.** A cluster that has heard of the put, and has not made it live, answers `abandoned`, and the version that was in force stands for the rule. It does too if the restored put is refused. A backup wants no member of a set that lacks another.

**Test.** `RestoredRulesTest`.

## After an older backup

The put of an older backup's restore counted as news of the rule. So if a newer backup was restored after it, a version that was preparing in that one was taken for abandoned. So it was after any change in the two minutes before the backup.

We first tried dating such a put by the change that it restores. But the log forgets a refused version at the next put, so a second restore then put that version in force, which is worse.

From level 15 the log keeps, for each name, the latest date of all that it has heard of. A restore's put counts with the date of its change, and so lowers nothing. A backup gives that date for a preparing version, in place of the guess of two minutes.
`RestoredRulesTest` has all four cases.
