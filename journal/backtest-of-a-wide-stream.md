# A backtest of a wide stream killed coordinators

**Found by** a tester (a model). A count on a stream of 300 columns, with 480,000 events of one key, ran two coordinators of 512 MB out of heap, as the command tried each in turn.

**Cause.** The coordinator built a full row for each fetched event, and tested the limit on a key's events only after it had built all of a site's. Sites also counted only a key's text, where they held 340 bytes more.

**Fix.** A fetched row holds only the columns that were sent. A key's bytes are tested before it is unpacked, and unpacking stops at the limit. A site counts what a key really takes, both in its own heap and in its result.

**Cost.** A key with over 8 kB of values for each MB of heap is skipped. A rule that matches very many small keys takes more fetches. Neither was timed.

**Tests.** `FetchedEventsTest`, and `BacktestTest.aKeyWhoseValuesWouldFillTheHeapIsSkipped`. The site's count has no test of its own.
