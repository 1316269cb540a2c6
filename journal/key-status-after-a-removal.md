# A key was called clear after a removal, although its window was a hit

## How it showed
A key had one call at a site that was then cut off and removed, and one elsewhere. The log had its alert, but its status was `clear` with `unheard: []`.
It was found by an independent tester of the fixes for pending windows and revisions.

## Cause
Only alerts and revisions [named a removed site](alerts-across-a-change-of-sites.md). A key's status went by the sites that are left.

## Fix
The status names the same removed sites as an alert would. While it names one, the key is `match` if the other sites prove that, and else `pending` (`QueryExecutor`).

## Test
`SiteListTest.noKeyIsClearForAsLongAsItsWindowCanHoldARemovedSitesEvents`.

## Cost
For a window and a minute after a removal, no key of a rule that covered the site is `clear`, even if the site was drained first.

The same tester found [an alert that got no revision after a removal](revision-after-a-removal.md).
