# A deleted rule came back in one order of two catalogs

## How it showed

It was [admitted](losses-that-look-like-restarts.md), and had no test. A site is cut off, a rule is deleted, 2,000 other names change, and the coordinators lose their disks. The site's old catalog then brought the rule back, unless it came first.

## Cause

A catalog carries only the latest 2,000 stamps. A merge knew that the *other* catalog's full list may have dropped a deletion. But a log that had taken such a catalog back forgot that it was full.

## Fix

| option | why not, or why |
| --- | --- |
| Carry each deletion until every site has it | A site can be away for months, so the catalog would need a limit again. |
| **Remember the oldest stamp of a full list that is taken back** | Chosen. An older rule that this list lacked was deleted. |

The exception is the same as in the other order: a rule from the span that the full list's own log had lost is taken. It needs feature level 17.

## Cost

About 40 bytes in the catalog, after such a loss.

## What is left

A log remembers one such span, so a third loss can still bring a rule back.

## Test

`TwoLossesTest.aSiteThatMissedADeletionAndThousandsOfChangesDoesNotBringTheRuleBack`, and the second order in `aDeletionThatHasLeftTheCatalogStillHoldsAgainstARuleThatItsLogKnew`.
