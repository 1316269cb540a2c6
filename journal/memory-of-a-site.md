# Valid input exhausted a site's heap

It was found by the review of commit 6c9dd5b.

## How it showed

Four kinds of input, each within all limits, killed every member of a site without a 429, and most did so again at each start:

- ordinary events under 20 rules with different keys;
- the second event of a quiet stream with 32 rules, after half a million events of another;
- ever new keys of 2,000 characters;
- 12,000 events of one key, on a stream with 2,500 columns.

## Cause

Limits counted events, and not bytes.

- A table of the index was allocated whole, at up to 42 MB for each lane, and sized by the events of the whole site.
- Each round of the sweep counted the keys' histories anew, and forgot the keys that had come during the round.
- A key counted as too large to read only by its number of events. The console's estimate of a centralizer's traffic encoded 2,000 events
  of any width in one message, and threw on the core thread when that was too large.

## Fix

- A table is made in pages of 16 KB, each when it is first written to. All indexes together keep at most half of the cache's budget. Beyond that
  their oldest tables go to the scratch files, also during a replay, and no table is begun that could take more than its lane's share.
- Each history is counted whenever it changes, with its key, its rules' terms and its recurring values. The backlog of reports counts long keys too.
  Admission charges for the characters of a key beyond 64 and the columns beyond 32, which bounds what one batch or beat can add.
- `EventStore.bytesOf` tells an event's size without decoding it. A key with over 2 MB in its windows is giant, and is never read at once.
  A report reads about 8 MB of large events for a lane's pulls, and leaves the others to be repeated.
  Wide events are held without the columns that no rule reads, and a page of events, which the console's estimate also uses, ends after 1 MB.
  That estimate also stops after about 100 ms of the rules' tests.
- A coordinator counted each event of a large key as 256 bytes. It now counts large events as several, both toward its budget and toward one key's share.
  That includes the objects of each value, which for a short text take ten times what its characters do, and two bytes a character in a text that is not Latin.

## Test

`SiteMemoryTest` has a case for each, `SiteStatsReporterTest` one and `KeyStateStoreTest` two. All fail without the fix.

## Cost

An index that outgrows its budget is read from the disk, which slows the filter and so may bring a 429. A key with large events is giant
sooner: its new events are pushed unless they plainly fit, and its pulls are paced. Keys count as two bytes a character.

## A heap that is smaller than the log

Admission keeps the keys' histories (their claims, and which events were pushed) within the heap of the member that takes a batch. But a log can't be refused. A member whose heap had been made smaller,
or was smaller than the others', ran out of memory in every replay. A review found that, and `SiteMemoryTest.keysWithClaimsThatOutgrowTheBudgetMoveToThePages` showed it.

Once indexes and histories together take more than admission would ever allow, the histories now move to the scratch files between two moves of the log (`HistoryShelf`), whenever those in the heap pass an eighth of it.
Each bucket of slots has a chain of chunks there. A key that is asked for comes back alone, and a scan reads a bucket without bringing it back. The sweep brings each bucket back every 17 minutes,
so old chunks can be discarded, and the shelf empties by itself once there is room. A member whose heap suits its log never uses it.

`HistoryShelfTest` checks that such a leader restates just what a member with room does, also after its events have expired and its log has been trimmed.

**Cost.** Such a member is slow, since each event whose key is not in the heap reads a bucket from the disk, and it writes the histories again and again. Shelved histories still count
against its budget, so it answers batches with 429 until they have expired. Give it its heap back. An independent tester ran a leader with 80 MB of heap and 99 MB of state through a takeover and a cut, and every alert came.

The heads of batches [moved later](counting-against-the-heap.md#heads-of-batches).
