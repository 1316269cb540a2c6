# A renewal without an ID token ended a sign-in

## How it showed

A tester (a model) found it on real processes. The provider granted the renewal, and the command failed.

## Cause

OpenID Connect lets a renewal leave the ID token out, but the command line and the console demanded one.

## Fix

They go on with the access token if that is a JWT for this client. Otherwise the user is told to sign in again.

## Cost

None.

## Test

`SessionTest.aRenewalWithoutAnIdToken…`. The console has no test of it.
