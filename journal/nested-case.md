# Nested CASE hung the parser

**Found by** a tester (a model). A rule with 3,000 nested `CASE`s held up `explain` and backtests for minutes, for all clients. Thousands of bare `CASE`s overflowed the stack.

**Cause.** `CASE` may name a column, so the parser looks ahead for its `END`, and does so again at each level. Only parentheses had a limit, and an expression's length was tested after parsing.

**Fix.** `BoundedParser` stops when it has looked ahead, or nested `CASE`s, for longer than any valid expression is. So it refuses no rule that was valid. Counting `CASE` and `END` beforehand would have done so, as both can be columns.

**What is left.** A valid rule of 58 kB, with 70 expressions that each nest 39 deep, took 6 s to parse on a busy machine.

**Test.** `NestedCaseTest`.
