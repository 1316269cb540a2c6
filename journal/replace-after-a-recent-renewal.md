# `replace` locked out the new machine, and left the old one in

## How it showed

A tester (a model) found it on real processes. The old machine had a recent certificate of the operator's own, which was not in the deployment's folder.

## Cause

The new certificate was dated 30 days back, so the old one counted as the later.

## Fix

A replacement is dated from the moment of the command. Its validity still begins earlier.

## Cost

A certificate of the operator's own for the new machine must begin after that moment.

## Test

`AuthorityTest.aReplacementEndsEveryCertificate…`.
