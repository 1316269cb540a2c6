# A few matches that waited for a long replay showed nowhere

## How it showed

An independent tester cut off a site that saved 170,000 keys, seven of them matches, and killed the active coordinator meanwhile. The alerts came up to 47 s after the site's return, on two cores.
Until then the rule said `live`, and `/v1/pending?key=` answered 200 with no window for each of those keys. The heap was large enough.

## Cause

A new owner learns of such a key only when the site's replay names it. With all sites heard, a page did not wait for the replay. And a rule lags only once [eight keys are late](listing-under-a-backlog.md).

Two more cases turned up in a review. A page of one key that had one rule's window did not wait for the replay, and so lacked another rule's match. And a key was not listed in the first second after it was named.

## Fix

- A page of one key waits until the replay has named all keys, and answers 503 if that takes too long. It lists a key of the replay from the moment that it is named.
- With all sites heard, the whole list waits while a replay is overdue (`OwedReplay`). That is one which follows a site's return, or a takeover, and whose keys have not all been named and looked up after 5 s.
  At first only a takeover from a checkpoint that was over 15 s old counted. After an outage of all coordinators for 4 s, the list then answered 200 without up to six of seven matches that were due.
  Listing those keys instead [was tried before](listing-under-a-backlog.md#what-is-left), and slowed the replay to a fifth of its pace.
- A site that takes over 2 s to name a quarter of its [suspects](held-matches-after-a-takeover.md) is also asked for those that may be a hit by its own events alone (`HEAVY_SUSPECTS`). It passes over the rest without sending them, and those few are looked up first.
  In the simulator, seven matches among 20,000 keys now come within the 5 s. Some were missing after 9 s before.
  Asking every site whose suspects took over a second made two live alerts late on the very slow coordinators of `LateAlertsTest`.

## Test

In `ListedBacklogTest`: `aPageOfOneKeyDoesNotLeaveOutAMatchThatTheReplayHasYetToName`, `aPageOfOneKeyThatHasOneRulesWindowDoesNotLeaveOutAnotherRulesMatch`, `theWholeListDoesNotLeaveOutAMatchThatIsDue`, `theWholeListDoesNotLeaveOutAMatchThatIsDueAfterAShortOutageOfAllCoordinators`, `aFewMatchesAmongManyKeysComeWithinFiveSecondsOfTheReturn` and `aRuleIsNotLiveWhileAFewMatchesWaitForTheReplay`.

## Cost

After any takeover, a page of one key has no answer for as long as the replay lasts, also if the key has nothing open. Nor has the whole list while a replay is overdue, even if it holds no match. In a storm that can be tens of seconds, after any takeover.
The link format has one more kind of scan, and a site with many suspects weighs its keys twice.

## What is left

The list no longer waits for the lookups, and [says when it may lack a match](obligations-and-scheduler.md#a-page-that-may-lack-a-match). That mended the case in the next paragraph.

While another site is unheard, the whole list does not wait for the lookups, as it is needed most then. It has all windows that may wait for that site, and the rule says `pending`, but it can lack a match of the replay that waits for no site.
`theWholeListDoesNotLeaveOutAMatchThatIsDueWhileAnotherSiteIsAway` shows that, and is expected to fail.
We tried two fixes, and `aPageHasTheWindowsThatAReturningSiteCompletesAfterATakeover` rejects both. Letting the list wait for the lookups passed the new test, but no page that was asked for in 10 s of the cut was answered.
Listing every key of an overdue replay as `evaluating` drowned the 500 windows that waited for the site among over 5,000, and the list still lacked up to four of the seven matches.
Until its lookup, such a match looks like any other key of the replay. A page of its own key does list it.

A match that is light at each site still waits for the replay, and a site weighs only some tens of thousands of keys a second. If fewer than eight matches are late, the rule says `live`: those keys show as `evaluating`, or the list answers 503.
Calling every rule `lagging` during any long replay would be untrue after most takeovers. We have not repeated the tester's run on real processes.
