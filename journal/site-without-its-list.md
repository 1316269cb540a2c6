# A site without its list called barred numbers free, and held up the others

A tester (a model) found both. After `force-vote`, a site told switches for 23 s that a barred number was free, and looked well. And while a new site fetched a table, the other sites' matches waited for 10 s.

## Cause

A lookup gave 404 where the site had no version yet, although its catalog called the list filled.
No site opens a lane without its lists, and the coordinators gave it the patience that they have for a lost request.

## Fix

Such a lookup gets 503, and after 2 s the member's status names the list (`LackedLists`). The coordinators' log already knows which version each site holds. So a site that holds none is left out of that lane's verdicts after a beat (`Frontiers`), and no new message was needed.
That does not apply in a list's first 10 s, when all sites lack it and leaving some out would only name them in alerts.

## Cost and test

While a list's first version is on its way, a lookup gets 503 where it got 404. `LackedListsTest` and `SiteWithoutItsListTest` show the two.
