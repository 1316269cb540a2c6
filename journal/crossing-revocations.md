# Two revocations at once left no administrator

## How it showed

A tester (a model) found it on real processes. The last two tokens that administer were revoked at two coordinators, and both calls got 200.

## Cause

Each coordinator checked before it appended. So did the limit on tokens, and the check that a digest is new.

## Fix

The log checks all three in its turn. A revocation lists the administrators that its coordinator knows, since some are only in the deployment file, and one of them must be left.

## Cost

Feature level 12.

## Test

`ChangeHandlerTest.ofTwoRevocations…` and `additionsThatCross…`.
