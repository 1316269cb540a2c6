# After a change of the authority, lost rules could not be taken back

## How it showed

An independent tester of the operator's tools found it on real processes. All nodes got certificates from a new authority. Later the coordinators lost their disks, and no alert came from then on. Nothing was logged.

## Cause

A site keeps the signature that came with the last change of its catalog. That was under the old authority, so the coordinators took the catalog for a forgery, and could not read the site's reports.

## Fix

Each coordinator logs the authority that it signs under. When one differs from those before, the catalog gets a new version, which reaches the sites with a fresh signature. A signature from an unknown authority is logged as an error, with the remedy.

## Test

`RulebookTest.theCatalogGetsANewVersionWhenACoordinatorSignsUnderANewAuthority`.

## Cost

One new command, once for each coordinator and authority.

## What is left

If the log is lost before a site has had the fresh signature, the coordinators need the old authority's certificate in `authority.pem` to believe that site. Without it they can't tell its catalog from [a forged one](forged-catalog.md).
`CertifiedCatalogsTest.aCoordinatorThatStartsAnewBelievesWhatItSignedBeforeTheAuthorityChanged` is expected to fail.

## No certificate could be issued under the operator's own authority

A review found this. With the new authority's RSA key, `insitu replace` failed after it had overwritten a node's key. With an EC key, or with the old authority's key still in `operator/`, it succeeded.
It then ended the nodes' certificates, and gave them new ones that nobody accepted. Adding a site or a coordinator had the same faults.

`Authority` always named itself as the issuer, signed with ECDSA, and never held its key against `authority.pem`. It now looks there for the certificate of its key, and takes the issuer's name from that.
If there is none, the command refuses before it writes a key or a certificate. `AuthorityTest` has the three cases.

The cost is that an operator who keeps the authority's key elsewhere can no longer run these commands and then overwrite the certificates. Leaving the cluster's first authority in `authority.pem` allows that again.
