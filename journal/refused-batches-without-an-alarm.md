# Batches with a revoked token raised no alarm

## How it showed

A tester (a model) found it on real processes. Every batch got 401, and `InsituEventsAreRefused` stayed silent.

## Cause

A request that was refused for its token, query or encoding counted under `route="none"`.

## Fix

The route is noted before any check.

## Cost

None.

## Test

`AccessTest.aBatchWithABadTokenCountsUnderItsRoute`.
