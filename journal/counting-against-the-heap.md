# Holding a node's count against its heap

A node counts its memory by hand, structure by structure. Testers (models) filled a heap of 512 MB that was counted as 8. Mending each structure does not help with the next one that nobody has thought of.

## Measuring the live heap

| option | what decided |
| --- | --- |
| The heap in use after any collection | With G1 that includes old garbage, up to about four fifths of a healthy heap. Refusing by it would refuse healthy traffic. |
| The old generation's figure after a mixed collection | It goes stale just when it matters: if all is alive, G1 finds nothing to collect. |
| A full collection at intervals | It stops a large coordinator for seconds, which costs it its role. |
| **A full collection only once usual ones have left over 85% for a while** | Chosen (`LiveHeap`). G1 is then about to make one anyway. |

These were judged from how the collectors work, and not run against each other. The wait is a second for each gigabyte, and full collections take at most a thirtieth of the time. The heap is full while over three quarters stay in use.

A member with a full heap warns, refuses all batches, starts no rule, and offers its lead to another. Refusing does not stop what the others accept, so for ten minutes it also gives its indexes, its heads of batches and its latest reports an eighth of their usual room.

## What the count had missed

`CountedHeapTest` grows keys, pushes, rules, batches and ids tenfold, and holds each count against the measured heap.

| what grows | counted before | measured |
| --- | --- | --- |
| events of 50,000 keys | 9.2 MB | 8.8 MB |
| keys with claims | 12.6 MB | 15.9 MB |
| pushes of a few keys | 1.4 MB | 2.8 MB |
| claims under 20 rules | 3.9 MB | 5.7 MB |
| batches | 13.7 MB | 15.0 MB |
| ids | 9.7 MB | 9.8 MB |

The difference was the buffer of reports, which nothing counted and which could hold a million statements. It is counted now, and takes at most an eighth of the heap. It does not count toward refusals, since it can always be dropped: a coordinator that needs more of it scans instead.
With that, all cases are within a quarter, but for long keys. A report and a history may share one, and both count it.

## Heads of batches

A member could not replay millions of tiny batches if its heap was far smaller than that of the member which took them, since [each head stayed in the heap](memory-of-a-site.md#a-heap-that-is-smaller-than-the-log).
Beyond a quarter of the heap, the oldest now move to the scratch pages (`BatchShelf`). Each keeps 32 bytes outside the heap, and its idempotency key goes into the same kind of index as the ids of records.
Moving all heads would have been simpler, but every read of an event would then pay. A member within its budget pays one comparison. Moved heads still count toward refusals, so no site takes more than before.

`BatchShelfTest` holds such a store against one with room. The case in `SiteMemoryTest` is no longer expected to fail.
The receipts of batches that left out rows took 192 bytes of heap each. Only a retry reads one, so all of those now lie on the pages in the same way (`KeptReceiptsTest`).
