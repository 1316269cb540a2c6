# Comparing two uncertain steps

## The problem

"Two premium calls of one SIM overlap at different sites" was refused, since its first step is uncertain. With any test between the steps, that is the probability of a
2-DNF formula, which is #P-hard. This case is not: a world need remember only the latest end of its premium calls, that call's site, and the latest end elsewhere.

## Options

These are counts of states for n events, by reasoning. Nothing was timed.

| a world's state | states | |
| --- | --- | --- |
| the set of partial matches | 2^n | what the reference did |
| the set of later events that could complete a match | as few as below, but n² tests, and all events in memory | the reference now, since it knows nothing of the test's form |
| **the best value, its owner, and the best of the others** | about n for one order, for one inequality, or for an overlap | the engine: one pass, so it also folds a key that lies on disk |

Any order together with any inequality would be exact in the same way, but can have n² states, which no memory budget bounds. It is refused unless it is an overlap, where two open
spans of different owners are already a match. Only events of one millisecond escape that.

## A wrong guess

The reference took over six minutes for 70,000 events with one busy key, since it judged that key's window anew for each event. An event that has no partner among the earlier
ones adds nothing to the probability. With that test the same files take seconds. The engine still starts each window anew.
