# Nested CASE hung the parser

**Found by** a tester (a model). A rule with 3,000 nested `CASE`s held up `explain` and backtests for minutes, for all clients. Thousands of bare `CASE`s overflowed the stack.

**Cause.** `CASE` may name a column, so the parser looks ahead for its `END`, and does so again at each level. Only parentheses had a limit, and an expression's length was tested after parsing.

**Fix.** `BoundedParser` stops when it has looked ahead, or nested `CASE`s, for longer than any valid expression is. So it refuses no rule that was valid. Counting `CASE` and `END` beforehand would have done so, as both can be columns.

A valid rule of 62 kB whose expressions each nest 39 deep still took 6 s, as ANTLR tried every reading of a nest at each of its levels. `CasePredictor` now counts instead: if enough `END`s follow that can't be names, every `CASE` before them is a keyword, and likewise for `THEN` and `WHEN`. That rule takes 0.6 s of its thread's time in a new JVM.

**What is left.** Counting does not decide a nest that reads a column named `CASE`, `WHEN`, `THEN`, `ELSE`, `BETWEEN`, `LIST` or `SEVERITY`. Such a rule can still take 6 s.

**Tests.** `NestedCaseTest` and `CasePredictorTest`.
