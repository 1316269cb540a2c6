# Removing a dead site lost the alerts that waited for it

It was found by the review of commit 6c9dd5b.

## How it showed

A site was killed, and 5,000 matches of a rule that waits for all sites became pending. The site was then removed as the operations guide says. 1,928 of the matches had no alert, no `gap` and nothing pending.
A match that held an event of the dead site vanished in the same way, and so did one that had expired before the removal.

## Cause

A checkpoint lists only a kilobyte of keys for each shard. For the rest it names the unheard site and a beat, and the owner replays from that beat when the site returns. An owner that no longer knew the site dropped that note.
Likewise, `GapTracker` wrote a site's gap only when it returned.

## Fix

A new owner replays at once from the beat of any site that has been removed (`RecoveryScheduler.replayBeatOf`). The removal is a command of [the alert log](sites-in-the-alert-log.md), and that command itself writes the gap, so no takeover can lose it.
The gap begins an hour before the site was last settled, since what it saved later may have been that late, and ends a window after the removal.

An alert may have counted the removed site's events, and be revised when another site returns. Such a revision said 0.68 for a window of 0.97, and named no site as unheard. It now names the removed one, [as alerts do](alerts-across-a-change-of-sites.md).

## Test

`SiteListTest.removingADeadSiteReleasesAllAlertsThatWaitedForIt` and `aRevisionNamesTheRemovedSiteWhoseEventItLacks`, which fail without the fix.

## Cost

Every removal leaves a `gap`, even that of a site which was drained as the guide says. A late event at another site may still need one of its events, and the log can't rule that out.
`SiteChangesTest` now expects that one gap.
