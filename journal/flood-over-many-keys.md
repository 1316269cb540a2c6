# A flood over many keys

It was found by the review of commit 6c9dd5b.

## How it showed
A flood of suspicious events over many keys filled a coordinator's budget, and its source was then refused until those events expired, for up to 80 minutes after the flood had ended.
Across a takeover the same flood took twice the budget.

## Cause
A coordinator kept every key on its heap until it expired, and its only defence was to have sources refused. A successor does not know what its predecessor held, so it admitted the flood anew,
and later fetched the old events too. And a site went on counting a source as heavy for as long as memory was short, whatever that source now sent.

## Fix
An owner moves idle keys to a scratch RocksDB on its own disk (`KeySpiller`, `SpilledKeys`). They count there exactly as before, so nothing changes for verdicts, scans or a site that is cut off.

- Above 70% of the budget, the keys go that have had no event pushed for ten minutes. So only the pushes of the last ten minutes can get a source refused.
- Above 125%, any idle key goes. That bounds what no refusal can hold back: a backlog, a successor's fetches, a new rule's finds.
- A site counts a source as heavy by what it offers now (`HeavySources`). It is admitted again within a minute of falling under 10 suspicious events a second.

We did not have the owner forget keys and look them up again. It would then no longer know which windows hold an event of a site that is cut off, and each new rule or allowance would need a replay.

## Test
`FloodTest.aSourceIsAdmittedAgainOnceItsFloodHasEnded` and `memoryStaysBoundedAcrossATakeover` failed before. `memoryStaysBoundedAndNoMatchIsLost` had asserted the hour of refusal.
It now asserts that the refusal ends, and that late events still make their matches. `SpilledKeysTest` has a disk that fails now and then, and `RocksDbKeyDiskTest` the real one.

## Cost
A coordinator that is short of memory writes to its disk, and then reads it once for each key that it does not find on the heap. The store takes up to about 64 MB outside the heap.
If less than 1 GB of the disk is free, keys stay on the heap as they did. A key without events takes one byte more, and one of several sites another.
For up to ten minutes after a flood that filled the budget, its site's sources still share 25 suspicious events a second, and one that offers more than 10 is refused.
