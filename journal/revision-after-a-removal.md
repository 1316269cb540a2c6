# An alert got no revision once one of its sites had been removed

## How it showed
An alert counted two sites, and left out a third that was cut off. One of the two was then removed. When the third returned with an event of the window, no revision came.
It was found by an independent tester of the fixes for pending windows and revisions.

## Cause
A revision counted only the sites that are left. Without the removed site's events the window was no hit, so there was nothing to publish. The log [had those events](revisions-by-any-owner.md), but they were read only for unheard sites.

## Fix
If the remaining sites give no revision, `Revisions` tries again with the events that the log has of removed sites. That revision is as of the instant up to which they were logged, and does not name the removed site as `unheard`.

## Test
`SiteListTest.anAlertThatNeedsARemovedSitesEventIsRevised` and `suchARevisionHasTheFullProbabilityAndNamesNoSite`.

## A bug in the first fix
An independent tester got a revision with a wrong probability and no site `unheard`. When the returning site's events were too late for it, the window was logged again, and the removed site's old events then passed for all that it had saved by then.
A window that is logged now names the removed sites as lacking. `SiteListTest.suchARevisionIsNeverAsOfALaterTimeThanTheRemovedSitesEvents` shows it.

## Cost
Such a window is evaluated twice.

Events that the returning site saved after that instant can't count in this revision. A record with a later `as_of` would have to count all that the removed site had saved by then, which nobody knows, or else leave that site out and be no hit.
The removed site's `gap` stands for them.
