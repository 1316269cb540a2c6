# A list's edits and expiries ended all members of a site

A tester (a model) found it in two ways. Two lists of 99,000 entries that expired at one instant ended members with 512 MB, of which 8 were counted, and ended them again at each restart. And 226,000 long entries by `PATCH` ended members with 136 MB.

## Cause

A member kept every edit on its heap for as long as its events, and counted only those of the latest version, at a fixed size. A site leaves out the entries whose removal is overdue, and made a new table of all those for each version.
The coordinators remove 500 entries in a version, so 99,000 made 200 tables. A new site was sent the last edit of every entry since the last upload, and kept even the removals of entries that it had never had. The index of a list's blocks lay on the heap too.

## Options

| option | what decided |
| --- | --- |
| Count it all, and refuse edits at the coordinators | They don't know the sites' heaps, a site may be added later, and an alert's action can't be refused. |
| Freeze the edits into sorted runs on the scratch pages | Each old version must stay readable, and the runs would need merging in steps. That is a storage engine of our own. |
| Always RocksDB | Opening it would hold up every member at a list's first bar, and a short list's lookups would be ten times slower. |
| **A sorted store that is on the heap up to 4 MB, and in RocksDB from then on** | Chosen (`SpillingStore`). Another thread opens the files at half that size. |

## Fix

An `EntryTable` keeps each write under its number, so a version is a table and a number. Bloom filters stand before the store. Expiries lie in such a table too, with a count for each instant.
The overdue entries are no longer listed: a version has an instant, and a lookup compares the entry's expiry with it (`Lapse`). A removal of an absent entry takes no room. Filters and indexes of over 32 kB lie outside the heap.

No form has changed, and each event gets the same answer as before. A list is now copied into the log when its edits are half of it, and no longer a fiftieth. A piece of a copy passes over only so many removals.

## Cost

One run on four busy cores, with 5 million uploaded numbers and then 205,000 edits with expiries:

| | before | after |
| --- | --- | --- |
| heap after the edits, with the test's own | 75 MB | 15 MB |
| applying an edit | 2.4 µs | 3.4 µs |
| finding an uploaded entry | 1.0 µs | 1.1 µs |
| finding an absent one, after the edits | 0.29 µs | 0.13 µs |
| finding one of 5,000 edited entries | 0.08 µs | 0.5 µs |
| finding one of 205,000 | 0.7 µs | 5.4 µs |

Once the store has spilled, its buffers take up to 80 MB outside the heap.

## Tests

`ListMemoryTest` measures the heap. `SiteListsTest` holds the overdue entries against a plain map, under edits and copies. Older tests changed only in how they construct the lists.
