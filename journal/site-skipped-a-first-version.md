# A cut-off site skipped a list's first version

A tester (a model) filled a list and replaced it while a site was cut off. That site then tested its earlier events against the second version, which missed one match and raised a false alert.

## Cause

The first version also stands for all earlier events. A gateway sent only the latest version, and a site takes whichever it gets first for that one.

## Fix

From feature level 12 the log keeps a list's first version until every site holds one (`FirstFilling`). A site that holds none is sent that first.

## Cost and test

Until then the coordinators' disks keep a first upload that has been replaced, and a returning site gets two versions. A first version that the coordinators lose with their disks is not brought back.
`MissedFirstVersionTest` has uploads and edits in each order. All four fail without the fix.
