# A key whose calls filled its site's line had no status

**Found by** a tester (a model), on real processes. One phone made 5,000 calls to numbers of a thousand characters, and its status answered 503, with no fault.

**Cause.** A status waits until every site has closed the beat of the question, and is given up after 3 s. That beat was behind the phone's own events, on the line.

**Fix.** After 2 s, the status is `pending` with the reason `evaluating`, if a site of that key is as far behind and is filling its line.

**Test.** `WideKeyStatusTest`.

**What is left.** The tester's case still got 503 in all five runs on real processes, on crowded cores. Two [had a takeover](busy-coordinator-loses-its-role.md#what-is-left), and we have not traced the 503 itself. Keys that the site has not spoken of still get 503 meanwhile, just as [their alerts wait](starved-sites.md#what-is-left).
