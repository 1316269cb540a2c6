# A node with a detour to a removed node could not start

## How it showed

An independent tester of the operator's tools found it on real processes. A coordinator was removed as the guide says. The nodes whose `dial` setting named it stopped following the deployment file, and exited at their next start, so their site saved nothing.

## Cause

A `dial` entry for a node that the deployment lacks was always a mistake.

## Fix

It is ignored, with a warning, if that node may have been removed.

## Test

`NodeConfigTest.aDetourToANodeThatWasRemovedHarmsNothing`.

## Cost

The file does not keep the names of a removed site's members. So once any site has been removed, a misspelt name in `dial` gets only the warning.
