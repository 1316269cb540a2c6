# A removed site went on acknowledging events

It was found by the review of commit 6c9dd5b.

## How it showed

A site that had been removed, but whose nodes were still running, answered every batch with a receipt. No coordinator would ever look at those events.

## Cause

The coordinators just refused its links. To the site that is a cut, through which it must go on saving.

## Fix

A coordinator that turns a node away now first tells it which sites have been removed (`RemovedSites`). A member also looks for its own site in its deployment file.
Either way it answers new batches with 503, and `/ready` says why. Its events can still be read, and a repeat of a saved batch still gets its receipt.

## Test

`SiteRemovalTest`, whose two cases fail without the fix.

## Cost

Links have a new signal. A site that is cut off and has an old file can't know, and goes on saving. So does a member with an old file between its start and its first dial.
