# An edited number of shares let matches go unseen

## How it showed
An independent tester found it on real processes, under the `even` plan. A third site was added, and the roster's `shares` were raised by hand from 2 to 3 so that it would get one.
The running sites kept half of the threshold each, and the new one took a third. A key with 61 of the 60 calls that the rule asks for got no alert and no `gap`.

## Cause
Each site works out its allowance from its own deployment file. Nothing checked that the files agree.

## Fix
As with [the beat](edited-beat.md), a node keeps the number in its data folder and does not start under another, and links between nodes with different numbers are refused.

## Test
`NodeTest.aNodeWithAnotherNumberOfSharesIsRefused` and `LinksTest.norDoNodesWithDifferentNumbersOfShares`.

## Cost
A few bytes in each link's greeting. The number can't be changed even while all nodes are stopped.
