# One message from a site's member changed all rules

It was found by the review of commit 6c9dd5b.

## How it showed
With the files of any one member of a site, a process sent the coordinators a catalog that nobody had asked for. All of the cluster's rules were
deleted. A catalog that named a filter which its rule lacked stopped every coordinator, and again at every start, since it was in the alert log.

## Cause
When the alert log is restored or emptied, coordinators take the catalog back from a site. They took any version that the log did not know for
proof of such a loss, and believed whatever came with it.

## Fix
A coordinator signs each catalog that it sends to a site, with the key that it has for its links, and the site keeps the signature in its log.
A catalog is taken back only if the signer's certificate is of the cluster's authority and names a coordinator (`CertifiedCatalogs`). The log never
forgets a version, so an old catalog that is sent again changes nothing, and a signed one that it does not know proves a loss.
A key that coordinators share would have been shorter, but it would have needed a new file on each of their machines.

## Test
`StolenMemberTest.aCatalogThatNoCoordinatorMadeChangesNoRule` and `CertifiedCatalogsTest`.

## Cost
Each change of the catalog costs about 600 bytes more for each site, which the simulator does not count. The formats of the links and of the sites' logs have changed.
If the cluster's authority is replaced and the alert log is lost before the next change of a rule, the sites' catalogs are not believed.
