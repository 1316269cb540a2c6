# Large events were missing from an alert's evidence

It was found by a developer while the fixes after 6c9dd5b were written and reviewed. Which one was not recorded.

## How it showed

A pattern of three steps, on events of 2 KB, was alerted with only one or two of them. With events of over 4 KB, the alert of any rule showed none at all.

## Cause

Evidence was limited to 4 KB of values, and an event that did not fit was left out, even if it was a step of the match.

## Fix

The weightiest event, or one for each step of a pattern, is always shown. Those events have equal shares of 64 KiB. One that outgrows its
share keeps its site, number, time and first columns. Its other columns are left off, so that they don't pass for missing values. The 4 KB still limit all further events.

## Test

`LargeEvidenceTest` fails without the fix. It also has a new owner, and `ProbabilityTimelineTest` has the console, read events that were cut.

## Cost

An alert on large events can take 64 KiB in the log, where it took 4 KB. A flood of such alerts fills the log's retention, and makes its rule lag, that much sooner.
