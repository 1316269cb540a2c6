# The console kept an old pending list, and rounded long decimals

## How it showed

An independent tester of the clients found both by reading. While its call for the pending windows failed, the console went on showing the last list, or that no window waits.
An event's DECIMAL of over 15 digits was shown rounded.

## Cause

Nothing handled the failure of that call, and only whole numbers were kept from becoming doubles.

## Fix

The console says that the pending windows are not known, and shows such a decimal as it was sent.

## Test

`StatusTour.seeThatThePendingListIsUnknownWhileItsCallFails` and `ConsoleTour.readALongDecimalExactly`.

## Cost

None.
