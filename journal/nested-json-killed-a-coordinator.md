# A body of nested JSON killed a coordinator

**Found by** a tester (a model). 4 MB of brackets, posted as a case, ran a coordinator of 248 MB out of heap.

**Cause.** The whole tree was made before any field was looked at. Tokens had a reader of their own with the same flaw.

**Fix.** Cases, lists and tokens share `JsonBody`, whose parser stops at 1,000 tokens.

**Test.** `JsonBodyTest`.
