# After a restore, a reader was told that its rule had never existed

## How it showed

An independent tester of the clients restored the coordinators while `insitu alerts --follow --rule NAME` ran. It got 404 and ended. Seconds later a site brought the rule back, and the rule alerted with nobody reading.

## Cause

The log answered for all time from what it knew, although it had not heard the sites since the restore.

## Fix

An unknown name gets 503 for as long as [a site may bring back lost rules](version-numbers-after-a-restore.md).

## Test

`NodeTest.aRuleThatAnEmptiedLogHasLostIsNotSaidNeverToHaveBeen`.

## Cost

A misspelt name gets 503 instead of 404 until a new cluster has heard a site, and after a restore or a silence of all sites until each has been heard.
