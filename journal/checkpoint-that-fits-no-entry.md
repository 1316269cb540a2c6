# A checkpoint that fitted into no entry stopped its site for good

## How it showed

A tester (a model) gave one site 24 Kafka sources, each with 6,000 records that were too old, and no topic for the dead letters.
From the next checkpoint on the site answered every batch with 503. Creating the topic, deleting the sources and restarting the members changed nothing.

## Cause

A site remembers each refused offset until its letter is written, and a checkpoint holds them all. It came to 5.4 MB, and the log takes entries of 4 MiB.
The seal before it was already in the log, so the batch that would have cleared those offsets was refused too.

Much else in a move has no bound that keeps it under 4 MiB: the bookmarks of deleted sources, the catalog together with the rest, and the statements on one key, which a report never splits.

## Options

| option | why, or why not |
| --- | --- |
| keep refused offsets as ranges | It shrinks this case. Every second record being bad, or enough partitions, brings it back. |
| refuse moves once the bookmarks are large | Each other part of a checkpoint would need its own bound, and a site that is already sealed stays so. |
| drop the offsets from the checkpoint | A member that replays from there would never write those letters. |
| larger entries | The members' frames end at 16 MiB, so that only moves the limit. |
| **write any move that is too large in parts** | Chosen. No size of a move stops a site, whatever fills it. |

## Fix

The leader cuts a move of over 4 MiB into parts of 1 MiB, and appends one at a time. Every member joins them, and applies the move at the last.
A first part discards what an earlier leader left unfinished. The log is trimmed only before a checkpoint's first part.
A site that 0.8.0 left sealed writes its checkpoint as soon as a member of this build leads it.

## Cost

Nothing for a move that fits. A large checkpoint holds off batches for one commit for each MiB.

Parts are written at every feature level, against the usual rule. A member of 0.8.0 stops at one until it gets this build, so that site can't go back.
But 0.8.0 could not get past that move either, and waiting for level 16 would keep the site down until the whole cluster is upgraded.

The bookmarks of a deleted source are still kept, so that it goes on from there if it is put again.

## Test

`BookmarkTest.refusalsThatFitIntoNoEntryStopNoSiteAndOutliveItsLeaderAndItsLog`, with a failover before, amid and after the parts.
