# A gap that named healthy sites

It was found by the review of commit 6c9dd5b.

## How it showed

In ordeal seed 1051300387 a site returned after 70 minutes. The log then got a `gap` for that site, and also for sites that had never been away.

## Cause

If a key has waited at the coordinator for over a minute, and some of its ends have expired, all its sites are owed a gap. But the minute also counted while only young ends waited, as for a lagging rule.
The returning site's backlog then added ends that were about to expire. After they had waited 40 ms for a lookup, they were taken to have waited for that whole minute.

## Fix

The minute counts only while the oldest waiting end is over 65 minutes old (`LaneEvaluator.takeUndecided`). Ends expire at 66 minutes, so one that really expires while it waits still gets its gap.

## Test

`LaggingRuleFaultsTest.aKeyThatWaitsForALaggingRuleGivesNoGapToAHealthySiteWhenAnotherReturnsLate` failed before the fix. The seed passes with this change alone, on the code that it failed on.

## Cost

None.
