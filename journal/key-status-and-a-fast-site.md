# Open: a key's status can leave out an event that was acknowledged a moment before

## How it showed
The promise check found it once, on real processes, while several faults overlapped. An event was acknowledged 30 ms before a question about its key. The answer gave a probability of 0 for 0.64. The key was no hit, and no alert was wrong or missing.

## Cause
In the record, that site's reading of cluster time was about 0.1 s ahead of the coordinator's. So the event's `saved_at` lay after the question, and in the next beat. An answer waits only for the beat in which the question came.

## Fix
None has been tried. An answer should wait until the sites have closed the beat that lies one tolerance of the clocks later, which would cost each question 250 ms.

## Test
`FreshEventTest.soItDoesIfABeatEndsBetweenThem` is expected to fail.
