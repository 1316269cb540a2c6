# A site's gap for lost events was too short for the rules that came after it

## How it showed
An independent tester found it on real processes. A rule's window was raised from a second to ten minutes. A site was then restored from backups that lacked two calls, and the coordinators from a copy that lacked the change.
The rule came back from the site, but the site's gap ended 61 s after the loss. A third call completed the match in a window that no gap covered.

## Cause
The gap was measured by the longest window that the log knew when the loss was accepted. The site's rules are taken back only after that. A longer rule that was put after a loss or a removal had the same effect.

## Fix
The log keeps each site's last such gap. When a version becomes live or is taken back whose windows hold those events for longer, it writes the gap again with the later end (`AlertLogStateMachine.extendGapsForEvents`).

At first the longer gap also counted as the site's last one, and so hid [the gap of a waiting rule](gap-under-a-loss.md) if the site was away just then. A review and another tester both found that. It is now only a record.

## Test
`RulebookTest.aSitesGapForLostEventsGrowsWithTheWindowsThatMayHoldThem`, and the two tests after it.

## Cost
One more `gap` record in that case, and one more row in the log's state for each site that has lost events.
