# A renewed HTTPS certificate was never taken up

## How it showed

A tester (a model) found it on real processes. The key began with `BEGIN RSA PRIVATE KEY`.

## Cause

The server read that form at its start, but the check of changed files read only PKCS #8.

## Fix

`PrivateKeys` reads keys for that check, for links and for authorities, with Bouncy Castle's parser.

## Cost

A node loads that parser at its start.

## Test

`OwnCertificatesTest.aRenewedHttpsCertificate…`.
