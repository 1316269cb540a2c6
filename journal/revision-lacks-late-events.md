# The last revision left out events that the returning site had saved

## How it showed
An alert left out site A and counted site B. Then B was cut off too, and A saved a second, late event of the window. When A returned, the revision counted only its first event, and named no site as `unheard`.
No further record followed, so the full probability was never given. Found by an independent tester of the core.

## Cause
While B is away, a revision is exact only as of B's last report. It was made as soon as any one event of A counted by then, and a revision that names no site is the last.

## Fix
A revision is not made as of an instant that leaves out an event which a site came back with (`Revisions.revise`). It is set aside until B returns, as it already was if none of A's events counted.
A hit that is certain is still revised at once, since no event can change it.

## Test
`RevisionTest.aRevisionWaitsForAllThatItsSiteCameBackWith`, with and without a takeover.

## Cost
Such a revision comes only when the second site returns. If that takes over an hour, the window gets a `gap` record, where it used to get a partial revision.
