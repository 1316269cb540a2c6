# A site that was removed along with a restore left no trace

## How it showed
An independent tester found it on real processes. A site and the coordinators' disks were lost, and the operator removed the site and started the coordinators on empty disks.
A window that needed the site's events was called `clear`, and another was alerted with too low a probability and `unheard: []`. No `gap` covered them.

## Cause
A [removal's gap](removing-a-dead-site.md) was written only for a site that the log had listed before. An emptied log, or a copy from before the site was added, first hears of it as removed.

## Fix
Any site that the log newly learns to be removed gets its gap, and so is named in the windows that may hold its events. A new log waits with that until it finds a loss, since it has no events to miss otherwise.

The first fix also gave a new gap to a site whose removal the log remembered, if a longer rule had been put since. Another tester found that, and it went with [the extension of such gaps](gap-too-short-for-a-later-rule.md).

## Test
`RulebookTest.aSiteThatAnEmptiedLogKnowsOnlyAsRemovedGetsItsGapWithTheLoss`, and the test after it.

## Cost
Nothing that is left tells an emptied log when a site was removed. So after such a restore, each site that was ever removed gets a gap, and is named as `unheard` for the length of one window.
