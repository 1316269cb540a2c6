# A start without the volumes undid changes of rules

## How it showed
An independent tester found it on real processes. While one site was down, a rule was put and another deleted. The coordinators then started once without their volumes, when only that site was up, and took its old rules back.
After the volumes were put back, the new rule was gone and the deleted one alerted again, for good. Two restores on empty disks did the same.

## Cause
Catalogs are ordered by the time of their last change. A log that took a catalog back dated the result by its own clock. So the old rules, which the site then got again, looked newer than the real changes.

## Fix
The result is now dated one millisecond after the newest of its parts, and rules that came only from files count for nothing in that (`Rulebook.recover`).

## Test
`RulebookTest.anOldCatalogThatAnEmptiedLogHasTakenBackUndoesNothing` and `aMergedCatalogIsNewerThanBothOfItsParts`.

## Cost
None.

## What is left
If a rule or stream is changed, or a preparing version becomes live, while the coordinators have only the old rules, their catalog is truly the newest. After a second restore, or the return of the volumes, it then overrules the changes that it never knew of.
We tried to order each rule by itself on paper. But a catalog forgets a deleted rule after an hour, so a rule that it lacks may be one that it never knew or one that it has deleted. Telling those apart takes a history of every name in each site's catalog.
`RulebookTest.norDoesOneThatWasChangedMeanwhile` shows this, and is expected to fail.
