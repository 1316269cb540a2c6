# An event that was known to be irrelevant held a window

## How it showed
Seed 2000800010050 of the ordeal found it. A match waited for a cut-off site that had no part in it. Under `QUIET` a later hit was alerted meanwhile, and stood for it.

## Cause
The site had sent one event for two keys: once whole, and once without a column that a later rule reads. `KeyTrace` tested each copy by itself. The whole one was irrelevant, but the other [might have been relevant](needless-holds.md#a-ceiling-of-nothing), and held the windows.

## Fix
A copy without the rule's columns no longer counts once the log has the same event with them. Its site, time and number identify it. That copy is tested, and holds the windows itself if it is relevant.

## Cost and limits
Nothing changes while all sites are heard, and no format does. A key's trace keeps up to 64 runs of such copies apart. Further ones hold their windows as before, and so do events from before feature level 12 that have no number.

## Test
`EventSentTwiceTest.callsThatAreKnownToBeIrrelevantHoldNoWindow` fails without the fix. Its other test shows that a second event of the same instant still holds the window.
