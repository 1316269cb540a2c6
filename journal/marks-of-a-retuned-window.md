# A rule whose window was changed during a cut alerted a held window

## How it showed
A site had sent an event, and was cut off as the shard changed its owner. The rule was then put with `WITHIN 51 SECONDS` for 50. It alerted a window that held that event, with the site `unheard`, where it should have been pending.
It was found by an independent tester of the fixes for pending windows.

## Cause
[Marks](window-is-not-held.md) are joined across gaps no longer than the rule's window, or a minute. A rule read only the marks with its own gap, so a window that was or became shorter than a minute started with none.

## Fix
A rule now reads the marks of the same events under every gap (`SentMarks.bearingOn`). One with a shorter gap counts in full. Of one with a longer gap only the first and the last event count, since the window may fit between the others.

## Test
`SentEventHoldsItsWindowTest.soDoesOneWhoseWindowIsOrBecomesShorterThanAMinute`. The next test there checks that no window is held without cause.

## Cost
The alert log's state has one more row, which lists the gaps in use. While a site is unheard, a key's marks are looked up once for each of them.

## What is still open
If the site's events were dated ahead, a window that is shortened to under a minute during the cut can lie wholly inside an old mark. After a takeover nobody knows whether it holds a sent event.
To hold it would delay matches that the site has no part in. So it is alerted with the site `unheard`, and revised when that returns. `aWindowThatIsShortenedDuringTheCutWaitsForAnEventInsideAMark` is expected to fail.
