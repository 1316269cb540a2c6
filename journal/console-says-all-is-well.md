# The console showed that all was well while a window was pending

## How it showed

An independent tester of the clients saw it in a browser, in two ways. While the page's coordinator was paused, it went on showing every site as reachable for 40 s.
And for 3 s after a return from the rules to the first view, it said that no window waits.

## Cause

Every call had the time limit that only the long poll needs. Behind the rules, the page showed an empty pending list instead of asking for one.

## Fix

The calls for the rules, the overview and the pending windows give up after 4 s, and the page then says what it does not know. It asks for the pending windows in both views.

## Test

`StatusTour.seeThatThePageIsOutOfDateWhileItsCoordinatorIsSilent` and `seeThePendingListKeptBehindTheRules`.

## Cost

One more small call every 3 s while the rules are shown.
