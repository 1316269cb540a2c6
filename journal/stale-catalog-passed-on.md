# A start without the volumes undid changes of rules

## How it showed
An independent tester found it on real processes. While one site was down, a rule was put and another deleted. The coordinators then started once without their volumes, when only that site was up, and took its old rules back.
After the volumes were put back, the new rule was gone and the deleted one alerted again, for good. Two restores on empty disks did the same.

## Cause
Catalogs are ordered by the time of their last change. A log that took a catalog back dated the result by its own clock. So the old rules, which the site then got again, looked newer than the real changes.

## Fix
The result is now dated one millisecond after the newest of its parts, and rules that came only from files count for nothing in that (`Rulebook.recover`).

## What the first fix got wrong
Another tester broke it in two ways, on real processes.

| how it showed | cause | fix |
| --- | --- | --- |
| An emptied log gave its files' rules to a new site. Those later overruled the real rules. | A founding was dated by the clock, and so after every real change. | Rules that come only from files are dated before any change, and an earlier founding overrules a later one. |
| The volumes were put back, but the log got no `gap`, and a reader of the other log got 416 for good. | Only a newer catalog counted as proof of a loss. | A catalog also says when its log began. One that began later than this log proves a loss. |

## Test
`RulebookTest.anOldCatalogThatAnEmptiedLogHasTakenBackUndoesNothing` and `aMergedCatalogIsNewerThanBothOfItsParts`. `theFilesOfAnEmptiedLogOverruleNothingByWayOfANewSite` and the two tests after it are for the later fixes.

## Cost
A catalog has two more fields, as part of data format 8 and link format 16.

## What is left
If a rule is changed while the coordinators have only the old rules, their catalog is truly the newest. So a catalog also says which one its log had taken back, and volumes that return repeat their own changes since then, unless it shows a later one of the same rule.
That is tested by `norDoesOneThatWasChangedMeanwhile` and the two tests after it.

It did not help after a second restore on empty disks. That log had no record of when each rule was changed, so the absent site's changes were overruled when it returned.
Nor could the catalogs tell it. They forget a deleted rule after an hour, so a rule that one lacks may be one that it never knew or one that it has deleted.

## Merging name by name
From feature level 9, a catalog has a stamp for each of the last 2,000 names that were changed: when the change was asked for, and when it took effect. The stamp of a deleted rule is its tombstone.
`CatalogMerge` lets the later stamp win for each name, so an older catalog is now merged too if it has one later stamp. Rules that came from files and were never changed still follow the newest catalog.
The guess about forks above remains only for catalogs of level 8, which have no stamps.

A stamp adds about 20 bytes and the name to each catalog that is sent. We considered sending them only in a site's answer after a loss, but a site keeps only what the coordinators have signed and sent.
A name that has fallen off the list counts as changed when the list's oldest was, which errs towards keeping a deletion.
