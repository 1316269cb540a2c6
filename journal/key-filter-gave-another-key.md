# A key's filter gave another key's alerts

**Found by** a tester (a model). `?key=007` also selected the text key `7`, if any rule had a number for its key.

**Cause.** The spellings of all rules were pooled.

**Fix.** `Spellings` keeps each with its rule. The log, searches, counts, exports, cases and the pending list use it.

**Test.** `UnusualKeysTest`. The pending list has no test of it.
