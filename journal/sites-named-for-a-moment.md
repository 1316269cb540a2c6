# A site can be named for a moment after two faults

This is open.

## How it shows
A site is `unheard` for about a second, and revisions follow. Found by the ordeal, in two ways.

| when | seeds | test, which is expected to fail |
| --- | --- | --- |
| Its leader lost the wide area while no coordinator ran, or went deaf before a takeover. | 200077000011, 200077000015, 200581000007 | `BrokenLinkTest.norIsOneWhoseLeaderWasCutOffWhileTheCoordinatorsWereDown` |
| Its line is full of reports for a gateway that has just failed. | 200577000033 | `BusyLineTest.aLineThatIsFullOfWhatTheLastGatewayAskedForGetsNoSiteNamed` |

## Cause
In the first case, the leader can't tell its own cut from the coordinators' absence until a follower hears them again. Its handover then takes longer than the 600 ms that the probers allow.
In the second, the answers to probes wait behind those reports, and only the last gateway was told how large they are.

## Why it stays
In both, nothing of the site's reports reaches the gateway, so every alert waits for as long as the site is not given up. A longer wait would make the matches of all other sites late
whenever a site has really failed. We did not try that. A [deaf leader whose reports still come](deaf-leader-gets-its-site-named.md) holds up nobody, and is waited for.
