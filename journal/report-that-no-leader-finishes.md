# Pushed keys filled a site's heap, and no leader finished its report

## How it showed
It showed three times out of three when we repeated the case of a full site on real processes and a busy machine. Under 17 rules with keys of their own, a site with 256 MB of heap took 800 new phones a second.
Its reports took longer and longer, and from then on the lead went round its members for minutes. The site saved and reported next to nothing.

## Cause
A key with a pushed event has a table for those, which the site's count of its memory left out. With 445,000 such keys the heap was full while the count said that there was room, so the members did little but collect garbage.

Besides, a report is worked out in one task, and a member that has applied no entry for 2 s gives up the lead. So each leader lost the lead before it could log its report, and the next began the same work.

## Fix
The table now counts. And each key that a report looks at counts as progress (`Replica.steps`), so that a leader stays until it has finished. One that hangs still gives way.
The second change alone did not help this case. With both, it ran once on real processes, with no stall and no change of leader.

## Test
`SiteMemoryTest.aKeyWithOnePushedEventCountsWithItsTable` and `RaftLogTest.oneWhoseReplicaIsGettingOnWithALongTaskDoesNot`.

## Cost
A site whose keys mostly have pushed events answers 429 sooner, in this case at about 60% as many keys. A leader that is merely very slow keeps the lead for the length of a report, and the site may acknowledge nothing meanwhile.
