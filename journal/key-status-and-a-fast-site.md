# A key's status could leave out an event that was acknowledged a moment before

## How it showed
The promise check found it once, on real processes, while several faults overlapped. An event was acknowledged 30 ms before a question about its key. The answer gave a probability of 0 for 0.64. The key was no hit, and no alert was wrong or missing.

## Cause
In the record, that site's reading of cluster time was about 0.1 s ahead of the coordinator's. So the event's `saved_at` lay after the question, and in the next beat. An answer waits only for the beat in which the question came.

## Fix
The window now ends one tolerance of the clocks after the question, and the answer waits for that beat. Only waiting longer would not do, since an event without a time of its own is dated by the fast clock too. It costs each question 250 ms.

## Test
`FreshEventTest.soItDoesIfABeatEndsBetweenThem`.
