# Two commands at once ended a sign-in

## How it showed

A tester (a model) found it on real processes. Both renewed with one refresh token, and the provider ended the session.

## Cause

The renewal was locked only within one process.

## Fix

A command takes a file lock, reads the session again, and renews it only if nobody else has.

## Cost

A command waits for another's renewal.

## Test

`SessionTest.twoCommandsAtOnceRenewOnce`.
