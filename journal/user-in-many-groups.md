# A user in 180 groups could not sign in

## How it showed

A tester (a model) found it on real processes. The token listed every group.

## Cause

Headers could have only 8 KiB.

## Fix

A coordinator with a provider takes 32 KiB.

## Cost

A connection to such a coordinator can hold 24 KiB more.

## Test

`SignInTour.useTheApi`.
