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
