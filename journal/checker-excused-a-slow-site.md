# The checker let a slow site be named for an old rule

## How it showed
In ordeals of over an hour, the checker accepted any throttled site in an alert's `unheard` once the rule was an hour old. The promise allows that only for a site that has stalled.
It was found by a review of the changes to the checks.

## Cause
The history knew when a site was throttled, but not whether it made progress.

## Fix
`StallWatcher` looks at the throttled site's own watermarks. The site may be named only after that version has stood still there for 5 s, and only until it has caught up.

A change of filter was not kept for each rule either, so any rule's could excuse a `gap` or a named site. `CommittedRules` now works out whose it was.

## Test
`CheckerTest.aThrottledSiteMayBeNamedForAnOldRuleOnlyFromAStallUntilItHasCaughtUp` and `onlyItsOwnChangeOfFilterExplainsARulesGap`, and `CommittedRulesTest`.

## Cost
None outside the lab.
