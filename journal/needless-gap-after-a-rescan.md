# A pass over the keys left gaps without any fault

## How it showed
`benchmarks/rulebook desk --seed 11 --beat 2000 --plans adaptive --alone cents_then_hundreds` logged 136 `gap` records from minute 71 on. The same payments at 20 sites logged none.

## Wrong guesses
We suspected `SETTLE`, whose waiting windows might hold a checkpoint back, and then `LargeKeyTransfer`. Neither took part.

## Cause
An allowance that rises asks for a pass over the keys, from the first instant at which it is higher. Here that was the beginning of time.
By our reading, that happens when a site forgets the steps of its allowance that are over 67 minutes old, since the next level then stands for them.

The pass put those ends straight among a key's ends in progress, and left `safeFromExpiryMs` at 0. So at its first turn the key seemed to have waited since time 0, and its expired events got a gap.
All 1,074 debts that we counted in a trace had that 0. Rules without `SETTLE` take the same path. No alert was lost: the key was evaluated as ever.

## Fix
A pass now starts that clock, unless the key already has old ends open. Starting it whenever a key opens would be shorter, but would drop the gap of a window that falls due only after it has expired.

## Test
`RescanGapTest` fails without the fix, with and without `SETTLE`. It also checks that the gap is still owed if the pull goes unanswered.
That traffic now logs no gap under this rule or `never_billed`, and their 8 and 20 alerts equal the reference's.

## What is left
A pass for steps that were only forgotten is needless work.
