# A key whose alerts came a few at a time was not listed as evaluating

## How it showed

A key with hundreds of hits had its alerts many seconds late, while `/v1/pending` did not show it. Promise 6 lets such a key wait only if it is listed.
Found by a review of the code for large keys, which ran the ordeal with a flood in every seed: 3 of 25 seeds showed it.

## Cause

A key was listed once one wait had lasted long enough: a pull of a flood for a second, or a costly evaluation for a round trip. But a slow key goes through many short waits in turn, for a slice, its evidence, a beat, the next evaluation or the next version of its rule.
Each of them began the count anew.

## Fix

A key's delay now begins with a pull of a flood or with a costly evaluation that stops short, and lasts for as long as a window that ended over 2 s ago is still waiting (`KeyBacklog.keepIfOverdue`).

## Test

`SlowKeyListingTest`, whose cases failed before it was mended.

## Cost

A key can stay listed for a beat longer than before.
