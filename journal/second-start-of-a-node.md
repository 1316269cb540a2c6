# A second start of a running coordinator deleted its alert store

## How it showed
An independent tester found it on real processes. `insitu node` was run again for each running coordinator. It failed, but had by then emptied `alerts/live`. At their next snapshot all voters failed together, and none was ready for 7.6 s while they rebuilt their stores.

## Cause
A start empties the live store and the scratch folder, and took the lock of the log only after that. A coordinator without a vote had no lock at all.

## Fix
A node locks its whole data folder before it changes anything in it.

## Test
`NodeTest.aSecondStartOfARunningNodeTouchesNoneOfItsFiles`.

## Cost
An empty file `lock` in each data folder.
