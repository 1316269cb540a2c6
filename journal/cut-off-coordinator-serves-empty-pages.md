# A cut-off coordinator served empty pages for ever

It was found by the review of commit 6c9dd5b.

## How it showed

`insitu alerts --follow` stayed with a coordinator that was cut off, and showed none of the alerts that the others had served for 30 s.

## Cause

A read asked only whether the coordinator had once caught up, and not whether it still had a leader.

## Fix

After 3 s without a leader, a coordinator answers 503 in place of an empty page, and ends the polls and event streams that wait. It still serves the records that it has. Readers wait through an ordinary election as before.

## Test

`NodeTest.aCoordinatorWithoutALeaderSendsWaitingReadersElsewhere`.

## Cost

While no coordinator has a leader, a reader at the end of the log gets 503 from all, and `insitu alerts` fails after it has printed what there is.
