# A list that the coordinators had lost never came back

Found by a tester (a model).

## How it showed
The coordinators started on empty disks, and `insitu status` found all well. A site that was added later never got the list that a rule tested, and none of its matches was alerted.
Edits got 409 until an operator copied the list from a site, which made its temporary entries lasting.

## Cause
Only the catalog was taken back from the sites, and they held no expiries.

## Fix
From level 12 on, the log's leader reads a lost version from the sites, and logs it as an upload (`ListRecovery`). Edits since the loss stay on top, and a client's upload goes first.
Sites now keep the expiries too, only to give them back. Reasons that the log still has are kept.

A catalog is signed, so one site can bring it back. A list's versions are not, since a site holds only their merged entries. So two sites must give the same entries, unless all others say that they hold none.

## What is left
If one site has a lost change and another only an earlier version, an operator must still put the list. `insitu status` now says so.

## Cost
Two sites send the list, and all get it again. A site needs heap for up to 100,000 expiries of each list.

## Test
`ListsTest.aListThatAllCoordinatorsHaveLostComesBackFromTheSitesWithItsExpiries`, `LostListTest`, `SitePagesTest`, and the replays of `SiteListsTest`.
