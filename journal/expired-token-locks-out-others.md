# One expired token locked out all sign-ins

## How it showed

A tester (a model) found it on real processes. While a program polled with an expired token, valid ones got 429.

## Cause

All callers shared one budget for checks of signatures, and each refused call used it.

## Fix

Claims are checked first, which is cheap. A token that fails later is remembered for the round of 2 s, and one address may fail only 50 of its 200 checks.

## Cost

Clients behind one proxy share those 50.

## Test

`OpenIdVerifierTest.refusedTokensLeaveRoom…`.
