# A short cut left a gap although nothing had expired

## How it showed
Light events came 30 to 35 minutes late at three sites, and one site was cut off for 50 s. On its return the log got a `gap` for a span that held no event.
It was found by an independent tester of alerts and faults.

## Cause
A claim for a late event reaches back as far again, so three such claims left windows pending that ended 64 minutes ago. The start of those ends counted as the oldest match that might wait for the site.

## Fix
A match ends at an event, and every report says how old its oldest event is. `GapTracker` now keeps that for each minute. What a key owes begins no earlier than its first
known event or the oldest event that any site has reported since the key opened, whichever is older.

## Test
`NeedlessGapTest`. Its two cases without a takeover failed before the fix. Others check that events which do expire still get their gap.

## Cost
About 70 numbers on each coordinator.

## After a takeover
A new owner is not told the ages of settled events. For a key that was open before those were settled, it went by the start of the claims, and wrote a gap too many at a second cut.

Events of an open key are settled only while the key waits for an unheard site, and the last owner has logged the oldest window that waits for that site. The new owner now takes that for their age (`GapTracker.oldestSettled`).
If the log has no such debt, it still goes by the claims, since a missing gap is worse than a needless one.

The tests are `noGapIsWrittenForASecondCutAfterATakeover` and `aSecondCutAfterATakeoverStillGetsTheGapForSettledEventsThatExpireInIt`. It costs nothing further.
