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
