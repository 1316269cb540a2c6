# One key could end every coordinator

## The problem
A reviewer (a model) saw that an exception in a key's evaluation ends the node. Both teams evaluate the same keys, and so does each successor, so one such key would stop all alerts.
We know no input that throws. But a rule near the limit on its table of totals did the same to a small heap, by running out of memory. `TableMemoryTest` had shown that as an open bug.

## The fix
All work on a key's events already runs under a `WorkBudget`, and its callers can be unwound at any step. A failure is now taken for an overrun there (`LaneRule.noteStop`).
The key goes to the background, fails again, and stays as a costly key does: it is listed as `evaluating`, and gets a gap if its windows expire. It is tried again every 30 s, and its other rules go on.
The node logs the exception once, and warns. In the simulator a failure still ends the run, so the ordeal hides nothing. A disk that can't be read still ends the node, since another's may be sound.

We first thought of catching around a key's whole turn. A turn takes the key's ends out of its obligations before it acts, so those would have been lost.

| for a table that may not fit | why not, or why |
| --- | --- |
| Refuse the rule, or give it only the work whose cells surely fit | The estimate is the worst case. Most keys of such a rule need a small part of it, and get their verdicts today. |
| **Measure the heap between the steps** | Chosen, for a task that may need over a quarter of the heap. If the next step would pass 85%, a full collection follows. If it would still pass 75%, the evaluation fails as above. |

That costs nothing in a heap of over about 2 GB, and in a smaller one a read of the collector's figures in each millisecond of such a task. A key whose table never fits gets a gap, and no verdict.

## The tests
`FailingKeyTest` puts a text into a column of numbers, behind the check of the sites' statements, and denies a large table its room.
The open test of `TableMemoryTest` asked that such a task not be begun. It now asks that each step be held against the heap.
