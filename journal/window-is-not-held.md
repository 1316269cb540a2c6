# Open: a window with a sent event gets a verdict while its site is away

## How it showed
An alert went out with a site in `unheard`, on a window that held an event which that site had sent. Promise 5 wants that window pending. On real processes it happened to 36 alerts in 9 of 33 runs.
It takes a takeover near the cut, a late event after any takeover, or an eviction. The probability is right for the sites that were heard, and a revision follows.

A revision can also be replaced by a `gap`, if no one owner hears both of its window's sites within the hour.

## Cause
What makes a window pending lives in one owner's memory, and is logged only afterwards and in part. Nor does the log have the events that an alert counted.

## Fix
None has been tried yet. The plan is to log a small mark for pushes as they arrive, to let the log refuse an alert that leaves out a marked site, and to log the counted events of each alert that has `unheard`.

## Test
The tests of `SentEventsAreForgottenTest` and `KnownEventsAndLongWindowsTest` that are expected to fail with `NOT_HELD`, and `noOneOwnerHearsBothSitesOfARevision`.
