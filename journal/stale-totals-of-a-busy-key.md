# A busy key's totals lacked late events

A tester (a model) let one of two `SETTLE` rules of a lane lag while a busy key got late events. All 194 later matches of that rule were missed, with no gap. Under a rule with `MAX`, those events later left totals that they had never entered, and the exception stopped the coordinator. No release had this bug.

## Cause

The site sent the late events for the other rule first, without the lagging rule's columns, so its totals left them out. The catch-up replaced them in place.
`KeptTotals` noticed a change only by the number of events, and went on ruling windows out.

## Fix

`BusyKeys` now sees each statement, and drops the totals that have passed the time of a pushed or resent event. They are then summed anew, as after any late event. We did not time it.

## Test

`SettleTest.aBusyKeyCountsAnEventWhoseColumnComesLater`.
