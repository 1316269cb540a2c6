# A member that fell behind the trimmed log crashed while it caught up

Found by a tester (a model).

## How it showed
A site had a rule of seven days. A follower was paused until the others had trimmed their logs past it. When woken, it installed their snapshot, and stopped with `unknown shape of number`.

## Cause
A snapshot's archives are about an hour ahead of the entry at which the replay begins. A member that starts indexes nothing until its replay is over, but one that has kept running does, and so reads keys meanwhile.
The archive gave it the numbers of events that the replay had not reached. The event store did not check them, and decoded whatever lay past its last batch.

## Fix
A long lane's index shows only the events that the log has closed, so a key reads the same as it did for the leader at that entry. A later event that a stored history names is read from the archive.
The event store throws for a number that it has not given out, since stray bytes could also have passed for an event.

Keeping a running member from indexing during a replay would have hidden this case, but would have left each reader's safety to the moments at which it is called.

## Test
`EqualMembersTest` also has followers that keep running and install a snapshot. After each entry of their replay, no key may show an event that is not closed. `EventStoreTest` reads past the last batch.
