# The snapshot of one large site crawled

## How it showed
After a takeover, a site with 240,000 keys restated only 1,000 of them a second, although its line and the coordinators were idle. Keys need lookups until a snapshot is in.
Found by a full run of the tests, after [the windows of scans and lookups were separated](held-matches-after-a-takeover.md).

## Cause
`BulkWindow` grew only when a request had to wait for room. A part is never larger than the window, so the last site that is still scanning never waits.
It kept whatever size the window had when the other sites finished, and that had become smaller.

## Fix
A part that takes all of the window counts as having filled it, until the part is a page long. The window still grows only while no queue forms.

## Test
`SiteSnapshotTest.itResumesAfterCutsAndUnderANewLeader`. Under its five cuts, 119,111 keys are now restated in place of 16,600.

## Cost
A lone site's scan now takes about a fifth of its line, in place of a few hundredths.
