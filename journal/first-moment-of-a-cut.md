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
A stall of 0.4 s on all of a leader's paths, and on none of a follower's, now moves the leadership. [A leader that is only busy keeps it](busy-leader-hands-over.md).

## A gateway that has just lost the wide area
Its matches missed the 2 s too. It found its site silent after a quarter of a second, and then waited 0.8 s more before it gave way, in case the answers were only queued.

It now waits 0.2 s if no member of the site has answered it for 2 s, while the leader answers another coordinator (`CutDetector`). A queue on the site's line would delay both alike.
A gateway that has had its sites for under 2 s may still be linking to them, and waits as long as before.
The tests are `BrokenLinkTest.noAlertIsLateWhenAnActiveTeammateHasJustLostTheWideArea` and `norIsOneOnOtherNetworks`.

It has a cost. If a gateway's direct path to a site is cut, and the site takes over 0.45 s to answer by way of another location, the gateway now gives way where it used to be fed by that detour.

## A connection between teammates
If the connection for reports broke while heartbeats passed, that was noticed only after 4 s without a probe, since probes also wait behind a backlog.

Now 0.7 s are enough, if nothing speaks for a backlog (`TeamSplitDetector`): no probe of the 5 s before was late, nothing else has arrived on that connection, and none of its messages waits at the receiver.
The time stretches with the coordinators' slack, and work moves only if the silence lasts about half a second more.
The tests are `TeamSplitDetectorTest`, `BrokenLinkTest.noAlertIsLateWhenATeammateHasJustStoppedGettingReports` and `norIsOneAtOtherMoments`.

A sender that suddenly gets nothing onto that connection for over a second now makes one of the two give way for a moment.
We also tried five probes a second, where there are two. An alert in `LoadedTakeoverTest` was then 41 ms late, for a reason that we did not trace, so we did not keep that.

## What is still open
A broken link is still noticed later than a death. Where round trips are long, or a second fault follows, an alert can miss the 2 s.
A connection between teammates that breaks within 5 s of a late probe, or of its start, is still noticed only after 4 s. `BrokenLinkTest.aTeammateGetsHeartbeatsButNoReports` shows that no rule is called live meanwhile.

A tester later saw a busy site hand its leadership over twice with no fault, under costly verdicts on a loaded machine. Whether this change is the cause has not been examined.
