# A backlog's open keys take more heap than is counted

Found by an independent tester of the coordinators. **It is still open.**

## How it shows
A site came back from a cut with 130,000 heavy keys, while another site stayed away. A coordinator with 96 MB of heap ended with `OutOfMemoryError`, and so did its successor.
`insitu_coordinator_held_bytes` was under half of the budget each time. That figure leaves out the work on open keys, which the limits count beside it.

## Cause
Class histograms showed 22 MB of fixed needs, and open keys in nearly all the rest: 36,000 with their events, or 57,000 that waited for their lookups. Marks, pending rows, suspects and pages of `/v1/pending` took nothing to speak of.

- An open key takes about 1,300 bytes, most of it in small empty maps, but `HeapUse` counts 512. Twice the budget, at which messages are dropped, is thus more than the whole heap.
  By that arithmetic **a larger heap only takes more keys**, roughly 500,000 for each GB. We ran only 96 MB.
- A successor opens every key that an absent site has marks of (`KnownEventScan`), however far the lookups are behind. Such a key belongs to no site, so it is neither counted nor parked.
- A key that waits for its lookup can't be parked, and a replay goes on naming more.
- In a small heap, twice the budget leaves no room for the fixed needs.

## What was tried
We counted 1,280 bytes for an open key, paced replays and the scan of marks by the heap, parked keys that wait for a lookup or that only marks hold, and gave a small heap a smaller budget.
No coordinator died then. But in both runs that reached their end, **about 2,700 of 19,500 alerts never came**, with no `gap`, and in the last one no key was open any more.
In the run that we looked into, all were of the rule that waits for all sites, and of keys of which only the returning site had events.

We did not find that cause. The change makes parking and dropping set in much sooner, so it may only have brought out a loss that is there already, where those meet a takeover while a site is away.
A crash is the lesser harm, so the change was not kept.

It brought out one more thing. A parked key forgets under which rules its windows are listed as pending (`OpenKey.listedRules`), so their rows can stay in the log after it is decided.

## Test
`LargeBacklogTest.aSuccessorOpensNoMoreKeysOfABacklogThanFitItsHeap` is expected to fail. The successor has 80,000 keys open at once, which take over 100 MB, where its quota is 64 MB.
