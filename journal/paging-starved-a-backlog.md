# A client that paged through the pending list kept a backlog in the heap

Found by an independent tester, who tried to break [an earlier fix](listing-under-a-backlog.md).

## How it showed
Coordinators with 112 MB of heap held 50,000 windows for a site that was cut off, and the active one was killed. One client read `/v1/pending` page after page.
The successor then had 34,700 keys open and 95 MB of live heap, against 23,500 and 72 MB without that client. When the site returned, it raised 444 alerts in 38 s. In another run it died of `OutOfMemoryError`.

## Cause
The earlier fix has a rule show as lagging during such a replay, and the keys of the replay then wait for an idle worker. A shard that still had a page to work on never asked for one, and the client kept the workers busy.
Keys that waited for an idle worker could not be parked, so nothing bounded their number.

## Fix
- A turn that works on a client's question also works on the backlog, as one with revisions did already (`ShardProcessor`).
- Above 140% of the budget, keys that wait only for an idle worker are parked (`KeySpiller`). They stay on the pending list, and are opened again as there is room.
  That does not hold for a rule that is preparing, or that a site is behind with.

## Test
`PostponedBacklogTest` has a shard that gets no idle worker. Without the fix its keys outgrow the budget, and it raises no alert however many pages it answers.

On real processes, the tester's case then had 23,700 keys open and 80 MB of live heap before the return, and 66 MB after it, where it had been 107 MB. 12,700 alerts came in 41 s. That is one run, on three cores.

## What is left
Paging still slows the work. The successor took 200 s to load its shards, against 80 s without that client, and 16,900 of the 40,000 alerts had come when the run ended, 80 s after the return.
In its last 20 s the pages were answered with 503.
The simulator no longer shows it. In `FullQuotaTest.aClientThatPagesThroughABacklogHoldsUpNoMatchAtAnotherSite`, other matches are on time, and that backlog takes 27 s with one or four such clients, against 26 s with none. We have not repeated the run on real processes.

## Cost
While a rule has a backlog, each turn that a shard spends on a question is longer by a few keys. So pages are slower, and clients' questions let the backlog take some time from other rules.
