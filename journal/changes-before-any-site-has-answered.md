# Emptied coordinators confirmed changes before they knew of their loss

Found by a tester (a model).

## How it showed
Just after a start on empty disks, an edit of a list got 200 and never took effect, and a new case got the id of a lost one.

## Cause
An emptied log looks like a new one until a site reports under a catalog that it lacks.

## Fix
From level 12 on, a gateway logs that a site has reported under a known catalog, once after the founding and after each loss. Until then, and until the sites have named the versions of lists that the log lacks, every client's change gets 503 (`RecoveryGate`).

Coordinators that reach no site must still take changes, so the gate opens after 10 s. Such an edit stays on top when [the list comes back](lost-list-never-returns.md), and such a case takes its id from the time.

## Cost
Changes wait for the first site's report, or for 10 s. One more small entry for each founding or loss.

## Test
`LostListTest.changesWaitForASitesCatalogAndItsListsButNotForEver`, and `NodeTest.emptiedCoordinatorsThatReachNoSiteUseNoCaseIdAgain`.
