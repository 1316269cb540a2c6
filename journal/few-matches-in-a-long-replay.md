# A few matches that waited for a long replay showed nowhere

## How it showed

An independent tester cut off a site that saved 170,000 keys, seven of them matches, and killed the active coordinator meanwhile. The alerts came up to 47 s after the site's return, on two cores.
Until then the rule said `live`, and `/v1/pending?key=` answered 200 with no window for each of those keys. The heap was large enough.

## Cause

A new owner learns of such a key only when the site's replay names it. With all sites heard, a page did not wait for the replay. And a rule lags only once [eight keys are late](listing-under-a-backlog.md).

## Fix

A page of one key that would be empty now waits for the replay, and answers 503 if that takes too long.

## Test

`ListedBacklogTest.aPageOfOneKeyDoesNotLeaveOutAMatchThatTheReplayHasYetToName`.

## Cost

After a takeover, such a page has no answer for as long as the replay lasts, also if the key has nothing open.

## What is left

The rule still says `live`, and the whole list still lacks those keys. `aRuleIsNotLiveWhileAFewMatchesWaitForTheReplay` is expected to fail.
Calling every rule `lagging` during any long replay has not been tried. It would be untrue after most takeovers, and a rule that lags waits for idle workers, so its alerts would come later still.
