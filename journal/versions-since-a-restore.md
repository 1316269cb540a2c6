# A returning site erased the versions that had been live since a restore

## How it showed

An independent tester of the operator's tools found it on real processes. The coordinators were restored from a copy that lacked a change, while the only site that knew of it was cut off. A rule was edited twice, and the site returned.
A window of the first edit was then judged by the version before it, which gave a false alert and a missed one.

## Cause

The log took the site's lost catalog, and repeated only the last change of each rule on top of it.

## Fix

From a rule's first change after the lost catalog on, every version of the restored log keeps its span, also one that has since been replaced or deleted.

## Test

`RulebookTest.everyVersionThatWasLiveSinceTheRestoreKeepsItsWindows`.

## Cost

None.
