# What one event and one window may cost

## Many large windows of one key

**The problem.** The coordinator rules out a span of window ends by evaluating the union of its windows, and halves the
span where that fails. A key whose every window lies just under the threshold defeats this: the union of any two is a hit.
With 18,000 calls and 6,000 in a window, the search made 24,000 exact evaluations from scratch, and took over 20 s.

| option | |
| --- | --- |
| divide the leaving event out of the distribution | not built: for chances near ½ the rounding errors grow without bound |
| two stacks of partial products | not built. It needs one table for each event of the window, a way to multiply two joint tables, and windows that only move forward. The search moves both ways, and `COUNT(DISTINCT)` does not split into a left and a right part |
| **a stack of nested checkpoints** (`SlidingAggregation`) | O(log n) tables, and events are only ever added. It is a cache behind the evaluator's interface, so the search did not change |

A pattern's states are few, so it gets a transition matrix for each block of √n events instead (`StepChances`).
Three smaller changes came with it. Events with the same amount are counted first and then added in one step. A group of
events is added to a joint table in place. Tables are kept in pages, so a few large amounts need no large table.

The search of one key, outside a cluster, on one core of a busy machine. Each figure is one run.

| key | before (1ecc7e8) | after |
| --- | --- | --- |
| 18,000 calls, every window 0.001 under the threshold | 23 s | 0.3 s |
| the same with `COUNT(DISTINCT callee)` | 19 s | 0.2 s |
| the same just over the threshold, with all 12,001 probabilities | 32 s | 0.2 s |
| the same with the third site in doubt, so that the table is joint | about 84 s (half done in 40 s) | 0.4 s |
| the same with a pattern | 3.1 s | 0.2 s |
| 200,000 faint calls that become a hit | 14 s | 0.3 s |
| 100,000 callers of one number | 0.18 s | 0.09 s |
| a sum of 16 million over 300 calls, with all 131 probabilities | about 260 s (21 done in 42 s) | 7 s |

**The price.** The first look at a small window is two to three times slower: 1.6 µs instead of 0.6 for two bounds on 5
events, and 20 µs instead of 7 on 44. We guessed that pages were the cause, but a special case for short tables won back
only a fifth of it. The rest is spread over the arrays that make later looks cheap.

**What is still slow.** If a joint table counts groups, and a group has thousands of events that are all so unlikely that
the group stays in doubt, each window adds that group again. The same goes for a joint table too large to be copied.

## One event

**The problem.** Every uncertain column that a predicate read twice was tried in all combinations, and the whole predicate
was run on each. The limit counted combinations but not tests. So a rule with 300 tests on three columns was accepted, and
one event with 64 outcomes in each column then took 262,144 runs of it, on the thread that saves a site's events.

A limit on combinations times tests would have been ten lines. But it had to admit the ordinary rules that our random tests
make, which reach 16,384 combinations of 9 tests for each of up to four filters, and so would have been several milliseconds.
So the predicate is compiled instead (`FormulaCompiler`): common parts are factored out, independent parts are multiplied,
and the last column's outcomes are tried together as the bits of a word. The costliest of 100,000 random rules is now
estimated at 0.2 ms for its worst event, and the limit is 1 ms.
