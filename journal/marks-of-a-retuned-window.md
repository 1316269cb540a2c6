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

## Events that are dated ahead
The same tester then showed a window that lay wholly inside an old mark, which was alerted although it held a sent event. A new version answers only for windows that end after it was put,
so that takes events which were still in the future when they were marked.

An owner now joins the marks of such events only across a second (`Relevance.ahead`). The longer marks then all end in the past, and a later version's window that meets one holds its last event.
A window of under a second can still fall between two events of a mark. In the first minute of such a version, which is as far as events can be dated ahead, it waits if it meets the mark (`RecoveredEvents.marksOf`).
One mark for each event would tell exactly, but a flood of one key would then grow a row that the log's only thread rewrites with every report.

The tests are `aWindowThatIsShortenedDuringTheCutWaitsForAnEventInsideAMark` and `aShortenedWindowAmongEventsThatAreDatedAhead`.

A source whose clock is ahead, and which gives no `Sent-At`, now costs up to one mark a second for each key with pushed events, where it cost one a minute.
In the first minute of a version whose window is under a second, a match can wait for a cut-off site that has sent events of its key, dated ahead, less than a second apart on both sides of the window.
