# Open: two backlogs at once can stall a coordinator with a small heap, or end it

## How it showed

An independent tester cut off two sites, saved tens of thousands of matches of a `WAIT FOR ALL SITES` rule at each, and healed them 6 s apart. All twelve nodes shared two cores.

- With 144 MB of heap, both sites stayed `unheard` and no alert came for 325 s, until another coordinator took over.
- With 104 MB, the active coordinator collected garbage for 110 s without being replaced, and then ran out of memory. Its successor raised all 42,192 alerts, each right.

Both also happened before [reports could wait for room](full-quota-stalls-all-keys.md).

## Cause

It has not been traced. On real processes some 52,000 open keys filled the quota and were hardly parked, so the restatements that the sites need to be heard again did not fit.
In the simulator the keys are parked and the restatements go on, but too slowly. Apart from that, the quota admits 64 MB however small the heap is, and with the fixed needs that is more than a heap under 112 MB has.

## Fix

None has been tried.

## Test

`FullQuotaTest.twoBacklogsOfARuleThatWaitsForAllSitesAreWorkedOff` has no alert for a minute after the second return, and is expected to fail. The lack of memory has no test.
