# A list that came back from the sites lost the expiries from before an upgrade

Found by a tester (a model), in [the recovery of lists](lost-list-never-returns.md).

## How it showed
An entry got its expiry under 0.4.0. After an upgrade and a restore from copies that held that expiry, the list came back from a site, and the entry was lasting.

## Cause
Sites get expiries only from level 12 on, and the recovery took a missing one to mean that the entry had been made lasting.

## Fix
A list's head names its first version at level 12. For an earlier edit, the log's own expiry holds unless the sites give another.
If a lost change had made just such an entry lasting, it now expires. On empty disks, only a backup has those expiries.

## Cost
None.

## Test
`LostListTest.theLogKeepsTheExpiriesThatWereSetBeforeSitesGotAny`.
