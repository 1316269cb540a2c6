# A restarted member announced the loss of events that never existed

Found by a tester (a model).

## How it showed
A stream had no event while the site's log was trimmed, and a follower then restarted. A rule of seven days was put on that stream, and later that member led.
A new threshold was refused because events had "expired". The first filling of the rule's list logged a gap of seven days, and a match got no alert.

## Cause
A checkpoint said only when the site had saved its last batch. A member that replayed from there had to assume that every stream had lost events up to that instant.
Each member gave its own idea of that to a new archive, and a leader announces it whenever it opens a rule. Searches and backtests under that member were cut short in the same way.

## Fix
From feature level 13 a checkpoint names the last batch of each stream that has had one (`LastBatches`): from when its age counts, and before when the stream's events are dated.
A replay begins only where all earlier events have expired, so that is just what the other members know. The bound on dates is now each stream's own. It used to be taken over the held batches of all streams, which differ after a replay.

Below level 13 the checkpoint can't say it, and a member still assumes the worst. What it has assumed stays in its archives and its checkpoints, and matters until the rules' windows have passed it.

A replay also forgot that an allowance may have changed before its checkpoint, which a coordinator asks about when it has missed reports. That was found by reading. The allowance now counts as said at the checkpoint, as carried terms do.

## Cost
A checkpoint takes 12 bytes and the name for each stream that has ever had an event at the site.

## Test
`EqualMembersTest` has a stream with few events or none, and compares from when each member says that it has all events, for each stream and lane. It has a case for the allowance too. `EventStoreTest` covers leaps of time.
