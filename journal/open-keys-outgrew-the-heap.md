# A backlog's open keys took more heap than was counted

Found by an independent tester of the coordinators.

## How it showed
A site came back from a cut with 130,000 heavy keys, while another site stayed away. A coordinator with 96 MB of heap ended with `OutOfMemoryError`, and so did its successor.
`insitu_coordinator_held_bytes` was under half of the budget each time. That figure leaves out the work on open keys, which the limits count beside it.

## Cause
Class histograms showed 22 MB of fixed needs, and open keys in nearly all the rest. Marks, pending rows and pages of `/v1/pending` took nothing to speak of.

- An open key takes about 1,300 bytes, most of it in small empty maps, but was counted as 512. Twice the budget, at which messages are dropped, was thus more than the whole heap.
  That holds for **any heap**: a larger one only took more keys.
- A successor opened every key that an absent site had marks of, however far the lookups were behind. Such a key belonged to no site, so it was neither counted nor parked.
- A key that waited for its lookup could not be parked, and a replay went on naming more.
- In a small heap, twice the budget left no room for the fixed needs.

## Fix
- An open key counts as 1,280 bytes (`HeapUse`).
- The scan of marks stays only a quarter of the budget ahead of the lookups (`KnownEventScan`). A key that only marks hold pending counts for an unheard site, and can be parked.
- A site's suspects and replay rest above 1.55 budgets (`SiteQuota`). Above 1.625, keys that wait for a lookup are parked too (`KeySpiller`), since the answers that free them are dropped at 1.75.
- Below 240 MB of heap the budget is less than two fifths: half of what is left after 48 MB, and at least a quarter.

More parking brought out another bug. A parked key forgot under which rules its windows were listed as pending, so their rows stayed in the log after it was decided. It now keeps that.

## Test
`LargeBacklogTest.aSuccessorOpensNoMoreKeysOfABacklogThanFitItsHeap` failed before, with 80,000 keys open at once. `keysThatOnlyTheMarksOfAnAbsentSiteHoldAreCountedAndParked` covers the keys of no site,
and `PendingListTest.keysThatWereParkedForWantOfMemoryAreListed` the rows. The pace of the scan of marks, the parking of keys that wait for a lookup and the budget of a small heap have no tests of their own.

We ran the tester's case again with all of this, and no coordinator died. We stopped it 100 s after the last site's return, when 20,674 of about 20,800 records had come and more were coming, so they were not checked against the events.
The last 2,700 alerts came only after a pause of at least 15 s in which almost no key was open. We did not trace that pause. An earlier run ended in such a pause, and its checker counted those alerts as missed.

## Cost
A coordinator keeps about half as many keys open as before, so parking and dropping set in sooner, and a backlog that does not fit is worked off later.
While a replay or the scan of marks rests, `/v1/pending` can answer 503 for longer.

## What is left
Two more independent testers then ran the first case and four others to their ends. Every alert came, exact, and no coordinator died. They also saw the following, which [has its own entry](listing-under-a-backlog.md).

- With 112 MB of heap, matches at a healthy site took up to 36 s while another site's backlog was worked off. With 600 MB they took at most 2.1 s. The build before the fix ran out of memory there.
- The rules say `live`, and the lag metric stays low, while thousands of alerts are still to come.
- A few seconds after a site's return, `/v1/pending` answered 200 with thousands of windows missing. It did so before the fix too. In another run it answered only 503 for three minutes.
- One run logged two needless `gap` records. By reading, `LaneEvaluator.takeUndecided` owes one once a key has waited for over a minute.
