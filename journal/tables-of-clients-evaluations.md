# Two backtests of a large sum killed a coordinator

**Found by** a tester (a model). Two backtests of an uncertain sum over 16,000,000, on 300 events, ran a coordinator of 256 MB out of heap.

**Cause.** Each needed a table of 128 MB. Live work reserved room for its tables, but backtests, investigations and an alert's rise did not.

**Fix.** All four take from one allowance (`TableMemory`, which `WorkerPool` implements). Live work that waits goes first. A backtest waits for room. The other two answer at once, with only the work whose tables need no reservation.
If a rule's tables could outgrow the heap, a client's evaluation gets only as much work as can't fill it.

**Cost.** A live verdict with a large table can wait for one evaluation of a backtest, which is up to 10 s.

**What is left.** Live work whose table alone exceeds the heap still runs. The tables' size is only estimated, and far too high for most windows, so a cap would withhold alerts that fit.
A live sum of over 16,700,000 on 60 events alerted with heaps of 256 MB, and killed two of three coordinators with 128 MB. To give that alert the table would have to lie on disk.
`TableMemoryTest.liveWorkWhoseTableExceedsTheHeapDoesNotGetIt` is expected to fail.

**Tests.** `TableMemoryTest`, and `BacktestTest.aKeyIsSkippedIfItsTablesGetNoRoom`.
