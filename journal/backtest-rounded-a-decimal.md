# A backtest rounded a long decimal

**Found by** a tester (a model). Its evidence showed another amount than was saved.

**Cause.** The record was read back into a tree of doubles.

**Fix.** That tree keeps exact decimals.

**Test.** `RecordJsonTest`.
