# Where a webhook starts, and what a 409 to a repeat means

## The start

A new webhook replayed the whole log, and barred a phone whose case had been closed. It should begin when it was set, but no node records that.

| taken as that moment | fails when |
| --- | --- |
| its first turn at the work | a rolling restart or an election comes first: records of that time are lost |
| the date of `node.json` | the file was copied with its date: the log is replayed |
| **the start of the node** | nothing, but that it may come a little after the edit |

The first offset is noted before any post, so a successor starts there too. 0.7.0 notes nothing for a webhook that has yet to deliver, which then looks new.
So below level 15 such a webhook starts at the oldest record, and notes that.

## A 409 to a repeat

[We had held](webhook-that-refuses-repeats.md) that nothing can be done, as "I have it" and "not now" look the same. That is so for one answer, but only "not now" passes.
A record is in doubt if it is among the first 65 after a failover, or if its post got no answer, a 502 or a 504. With a 409 it is still posted, but counts for no lag, and an hour of 409s settles it.
A record that was surely never taken stays owed for good.

Noting each record before its post would narrow the doubt to one, but add a commit to every alert. We did not build it.

The price: a receiver that is locked for over an hour, for just a record in doubt, does not get it. The log names its offset.
