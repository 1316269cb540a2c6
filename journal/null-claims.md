# A token with a null claim got no answer, or was accepted

## How it showed

A tester (a model) noted that `"exp": null` got no HTTP answer, and that `"email": null` signed in.

## Cause

The library checks only that a required claim is present.

## Fix

The expiry must be a date, and the user a text or a number.

## Cost

None.

## Test

`OpenIdVerifierTest.aRequiredClaim…`.
