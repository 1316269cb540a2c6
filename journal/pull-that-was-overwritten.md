# A revision came 20 s late

## How it showed
One revision of 523 came 23 s after its site's return, and the others after about 3 s. A client had asked about that key just then.
It was found by the promise check.

## Cause
We reproduced such a delay in the simulator in three ways. We don't know which of them the real run met. Each needs a rule that lags at some site, since a pull is then repeated only after 20 s.

- A site kept one waiting pull for each key. A client's pull took the place of the revision's, which asked for another window. It could do the same to a verdict's.
- `WindowFetch` took no note of answers, so it waited out the 20 s after a site had sent the first part of a large window.
- A pull that was lost kept its 20 s after the rule had caught up.

## Fix
A waiting pull now gives way only to one that asks for at least the same (`RuleBacklog`). A site that has sent a further part of the window has answered (`WindowFetch`).
The long wait ends when the rule catches up (`RequestRound`).

## Test
`QueuedPullsTest` has a case for each, and all three failed before the fix.

## Cost
A site where a rule lags may answer a few pulls of one key where it answered only the last. It still holds at most 32,768 for each rule.
