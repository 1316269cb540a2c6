# With an intermediate authority, a loss of the log revived a revoked token

## How it showed

A tester (a model) found it on real processes. The coordinators lost their disks, and took neither the rules nor the tokens back from the site.

## Cause

A signature was believed only if `authority.pem` had signed the signer's certificate itself.

## Fix

A signature now carries its chain, in which only an authority may issue. The judge's own chain fills gaps, so the signatures that sites already hold count too. Older builds read just the first certificate, as before.

## Cost

A signature grows by its intermediate certificates.

## Test

`OwnCertificatesTest`.
