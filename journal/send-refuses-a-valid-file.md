# `insitu send` refused a valid file

## How it showed
An independent tester found it on real processes. A stream had 32 columns with a `DEFAULT`, and a file of 6,000 rows left them out. `send` stopped at line 4,683, and told the user to send it in parts.

## Cause
A site limits what it fills in for one batch. `send` splits a batch only if the refusal has `max_events`, and only a 429 had that.

## Fix
Every refusal of a batch for its number of events now has `max_events`, and `send` heeds it.

## Test
`EventRoutesTest.aBatchWhoseSizeAloneIsWrongIsToldTheSizeOfItsParts` and `ShipmentTest.aBatchThatIsTooCostlyIsSentInParts`.

## Cost
None.
