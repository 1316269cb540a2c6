# A member trimmed a new log where it had trimmed the old one

Found by a tester (a model).

## How it showed
A member was paused while its site accepted a loss, and then gave way to the new log. After a later restart it was ready, and served none of 76 acknowledged events.

## Cause
`RaftLog` kept the index before which it may trim for as long as its process ran. Once the new log had grown that long, it was trimmed there.

## Fix
The index belongs to one run of a `Member`, and a member that gives way begins a new run. Barriers that still wait for an index of the old log fail, since the new one would pass it in the middle of a replay.

## Cost
None.

## Test
`TwoLogsTest.aMemberThatGivesWayDoesNotTrimTheNewLogWhereItTrimmedTheOld`.
