# A key whose calls filled its site's line had no status

**Found by** a tester (a model), on real processes. One phone made 5,000 calls to numbers of a thousand characters, and its status answered 503, with no fault.

**Cause.** A status waits until every site has closed the beat of the question, and is given up after 3 s. That beat was behind the phone's own events, on the line.

**Fix.** Any status that is not known after 2 s is `pending` with the reason `evaluating`, unless its shard is being taken over. Other keys' statuses [do not wait for that line](previews.md).

A first fix did that only if a site of the key was seen to fill its line, and the tester's case still got 503 in five runs on crowded cores. That answer was given up to 2.75 s into the 3 s,
and then waited until the log had the key's megabytes of events, although it tells nothing of them. It now comes 250 ms sooner, and waits for no commit. We found both by reading.

**Test.** `WideKeyStatusTest`, `FullLineTest.onlyAPhoneThatHasCalledThereHasNoStatus`. The tester's case then held in one run on four crowded cores. On idle ones it had also held before.

**What is left.** On crowded cores, such a key can [cause a takeover](busy-coordinator-loses-its-role.md#what-is-left), during which its status can answer 503.
