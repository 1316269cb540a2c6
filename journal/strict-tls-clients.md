# Python 3.13 refused every node

## How it showed

A tester (a model) found it on real processes. A client that checks by RFC 5280 could not connect.

## Cause

The authority's certificate had no key usage and no key id, and a node's did not name that id.

## Fix

Both have them now, and `insitu certs renew` adds them to older ones. Certificates for links stay as small as they were.

## Cost

An older deployment needs `certs renew`, and such clients need the new `https-authority.pem`.

## Test

`AccessTest.theCertificatesHaveWhatStrictClientsDemand`.
