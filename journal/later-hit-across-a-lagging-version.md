# A later hit was alerted while an earlier version lagged

The ordeal found it, with seed 990000000121. Under `SETTLE` and `QUIET`, a key's alert was for a hit 44 s after its earliest.

## Cause

The rule's filter had changed, so two members of its lane answered for its windows, and each had a watermark of its own. The later one caught up first.
A key's versions take turns, but only its open obligations counted for that. A window that waits for its beat is not among those: it lies in `DueWindows`, and its key is closed.

## Fix

A member raises no alert while an earlier one, in any lane, has such a window of the key within `QUIET` of it, if that was due by the later member's watermark (`DueWindows.holdsUp`).
A window that is not due yet holds up nothing, so a version with a shorter `SETTLE` is on time.

## Cost and test

That key's alert waits as long as the earlier member lags. `EarliestHitTest.whileAReplacedVersionWithSettleLags` fails without the fix, in one lane or two, with or without a takeover.
