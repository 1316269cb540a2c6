# A match in the first moment of a broken link came late

## How it showed
A site's leader could no longer hear the coordinators, while its followers could. A match that needed a pull from it just then took over 2 s.
It was found by its author while fixing [the leader that hid its site](site-leader-without-wide-area.md).

## Cause
The leader waited 0.7 s for an answer to its probes before it handed over, however near the coordinators were.

## Fix
It now waits twice as long as its last answered probes took, but at least 0.4 s and at most 0.7 s (`Handover`). So a site on a slow path is as patient as before.

## Test
`BrokenLinkTest.aMatchInTheFirstMomentOfACutIsAlertedInTime`.

## Cost
A stall of 0.4 s on all of a leader's paths, and on none of a follower's, now moves the leadership.

## What is still open
A broken link is still noticed later than a death. Where round trips are long, or a second fault follows, an alert can miss the 2 s.

A tester later saw a busy site hand its leadership over twice with no fault, under costly verdicts on a loaded machine. Whether this change is the cause has not been examined.
