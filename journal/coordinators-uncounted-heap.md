# Waiting keys and windows filled the coordinators' heaps

## The problem
A tester (a model) filled both teams' heaps of 400 MB at once, in two ways. Alerts stopped, and a coordinator could end.

- Under 21 ordinary rules, one site was cut off while 100,000 phones called. The count was 68 MB.
- With no fault, 160,000 phones each opened a call under ten rules with `NOT`. The count was 21 MB.

## The causes
A histogram of the first heap had 62,000 open keys with 322,000 obligations. An open key counted as 1,280 bytes whatever it owed, and the windows that wait for `SETTLE` were in no count that the evictor read.

Our first fix only made the count true, and the first run failed all the same, now with 300 MB counted. Few of the keys waited for the cut site. Most queued for a live turn, as the cores were short, and no tier of the evictor took those.
Nor did the quota stop them. They were charged to the cut site, which had brought most of each key, so the site that opened them stayed light and kept its credit.

Parking those at 125% of the budget held the count at 200 MB, but the live heap at 298 MB. Full collections then made both teams stand still, and alerts took 14 s. So keys that are late anyway are parked from 90%.
With nine nodes on four cores of a very busy machine, the first case then counts at most 146 MB, and its slowest alert takes 7.8 s. In the second it takes 7.6 s. Neither is late once the calls have ended.

## What grows, and what bounds it

| structure | grows with | now |
| --- | --- | --- |
| obligations, and their rounds of pulls | keys, rules and sites | counted for each key as it is filed; parked |
| keys that queue for a turn | the excess over the cores | parked once they are past their deadline, unless they hold a hit |
| windows that have yet to fall due | keys and rules | counted; on the disk from 70%, the latest first; else 429 |
| the keys that those open | the windows of one beat | parked at once if there is no room |
| a key's distances, and a busy key's kept totals | rules and events | counted. Totals that nobody used were dropped only by the next evaluation, and now at each tick. |
| windows that have yet to be listed, or logged | keys and rules | counted |
| a load's lookups, and a shard's view of an unheard site's events | keys | counted |

The alert log's own index of an unheard site's events is still outside the count. So the budget also follows `LiveHeap`: while that finds the heap full, the budget is half of what is counted, down to a sixteenth of its size. It grows back within about four minutes.

## The options for windows that wait

| option | why not, or why |
| --- | --- |
| Keep them with the packed key | A beat would have to scan the keys, and the packed form is copied between builds. |
| Forget them, and find them by a rescan as a new owner does | Each pass reads every key. |
| **Two rows on the scratch disk, by key and by beat** | Chosen. A window costs a read and two writes to leave the heap, and a read and two deletes to come back. Nothing is written below 70% of the budget. |

No checkpoint names a window on the disk, so none passes the minute before its beat.
Opening only as many as fit would have let a key's later window be alerted ahead of an earlier one. A parked key keeps its ends, so it needed no new state.

## The count against the heap
`HeapCountTest` fills one shard, and compares its count with what a full collection frees when the shard is released. These are bytes for each key, with compressed pointers:

| a key that | counted | measured |
| --- | --- | --- |
| is decided, with 1, 10 and 300 events | 65, 189, 77,152 | 72, 199, 81,152 |
| waits for a site under 1, 10 and 100 rules | 2,080, 7,192, 58,312 | 2,120, 7,770, 64,927 |
| waits for pulls from 3 and 30 sites | 2,740, 5,980 | 2,885, 6,147 |
| has a window to fall due under 1 and 10 rules | 307, 2,483 | 336, 2,077 |

`DueWindowsOnDiskTest`, `QueuedKeysTest` and `FullHeapTest` show the bounds, and that each match is still alerted once.
`insitu_coordinator_held_bytes` now shows the whole count. Sources are refused by the statements and the waiting windows alone, so a long cut refuses nobody.

A small rig (30 sites, 100,000 phones in a storm, one site away) took 6.4 s of the active coordinator's processor time with 0.8.0, and 6.5 s with this build. Both ran at once on the same four cores, and held every promise.
