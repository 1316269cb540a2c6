# Damage in a site's last log file

It was found by the review of commit 6c9dd5b.

## How it showed

Two members held a batch. One came back with an empty disk, and the other with one flipped bit in its last log file. The site went on by itself with 6 of 60
acknowledged events, used `seq` 6 again, and left no `gap`.

## Cause

A site took any damage in its last file for a write that a power cut had torn, cut the log there, and still called the disk intact. The `WriteMark` names the last durable entry,
but only coordinators compared it with the log. It was also absent from a member's start until the member had caught up, although entries are confirmed in that time.

## Fix

A disk stops being intact, and so counts as lost, in either of two cases.

- The log ends before the entry that the mark names. That finds a flipped bit, a file that is cut short and a file that is gone. The mark now has a checksum, is written from the
  start of every run, and is synced once a second. It goes back before Raft cuts the log, so a crash at that moment is no loss.
- A sound entry follows the damage. That needs no mark.

One such disk is refilled by the leader. Two stop the site until the operator accepts the loss.

The mark has a second copy, the file `end`. At first there was only one, and a disk that lost it together with the end of its log passed for intact. Either copy now shows the loss, and a disk that has neither is not intact.

What is cut off is kept. Later files go to `damaged/`, where they used to be deleted. If more damage follows before the member has caught up, that folder moves to `superseded/`.

Damage to the very end of the log still passed for a torn write if the power had failed within a second of the write, so that neither copy reached that far.
A site's member therefore now syncs `end` after its entries, and before it confirms them. Coordinators need not, since they take any reboot for a loss.

## Test

`DamagedLogTest`, and `StorageTest.anAcknowledgedEntryThatHasRottedOnEveryMemberStopsTheGroup`. The test of torn writes used to damage an acknowledged entry. It now tears the write after it.
The test of the power cut used to take for granted that no mark had been synced. It now keeps of each mark what the last sync saw.

## Cost

Two more syncs a second on each member. Each write to a site's log takes two syncs in turn, where it took one, so an acknowledgement waits for one more. At four sites of 5,000 events a second, on a machine with fast syncs, the median acknowledgement took 9 ms against 8, and the 99th percentile 19 ms either way (the medians of three runs). A slow disk will show more. A power cut that leaves a later part of the last write without an earlier one, on two members at once, now stops the site.
