# Open: a flood over many keys

## How it showed
A flood of suspicious events over many keys fills a coordinator's budget, and its source is then refused until those events expire, for up to 80 minutes after the flood has ended.
Across a takeover the same flood can take up to twice the budget.

## Cause
A coordinator keeps pushed events for three windows, and evicts none while a site is unheard. A successor does not know what its predecessor held, so it admits the flood anew, and later fetches the old events too.

## Fix
None has been tried yet.

## Test
`FloodTest.aSourceIsAdmittedAgainOnceItsFloodHasEnded` and `memoryStaysBoundedAcrossATakeover` are expected to fail. That nothing is evicted while a site is unheard has no test of its own.
