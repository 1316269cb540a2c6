# No leader finished a long report, and the site stopped

## How it showed
It showed three times out of three when we repeated the case of a full site on real processes and a busy machine. Under 17 rules with keys of their own, a site with 256 MB of heap took 800 new phones a second.
Its reports took longer and longer, and from then on the lead went round its members for minutes. The site saved and reported next to nothing.

## Cause
A report is worked out in one task. A member that has applied no entry for 2 s counts as stalled, and gives up the lead. So each leader lost the lead before it could log its report, and the next began the same work.

## Fix
Each key that a report looks at now counts as progress (`Replica.steps`), so the leader stays until it has finished. One that hangs still gives way.

## Test
`RaftLogTest.oneWhoseReplicaIsGettingOnWithALongTaskDoesNot`.

## Cost
A leader that is merely very slow keeps the lead for the length of a report, and does not serve meanwhile.

## What is left
The site had admitted more than it could report. Even while its reports are late it admits a twelfth of the usual estimated work, and on slow processors that can be too much. Its alerts are then late.
