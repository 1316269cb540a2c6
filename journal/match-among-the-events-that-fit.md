# A pattern's alert on large events showed events that were no match

## How it showed
An alert of a pattern with four steps showed four events of 15 KB, of which too few fitted one of the steps. Its probability was right. Found by the ordeal, seed 200077000009.

## Cause
When the quick search for a match gave up, it was enough that the first eight events held one. But of [large events](large-events-in-evidence.md), only one for each step is shown.

## Fix
The match must be among as many events as the pattern has steps (`Evidence.select`).

## Test
`LargeEvidenceTest.theEventsThatFitHoldTheMatch`.

## Cost
The full search runs a little more often, under the verdict's own budget.
