# A site was named for a moment after two faults

## How it showed
A site was `unheard` for about a second, and revisions followed. Found by the ordeal, in two ways.

| when | seeds | test |
| --- | --- | --- |
| Its leader lost the wide area while no coordinator ran, or went deaf before a takeover. | 200077000011, 200077000015, 200581000007 | `BrokenLinkTest.norIsOneWhoseLeaderWasCutOffWhileTheCoordinatorsWereDown` and `norIsOneWhoseLeaderWentDeafBeforeATakeover` |
| Its line was full of reports for a gateway that had just failed. | 200577000033 | `BusyLineTest.aLineThatIsFullOfWhatTheLastGatewayAskedForGetsNoSiteNamed` |

## Cause
In the first case, the leader can't tell its own cut from the coordinators' absence until a follower hears them again. Its handover then takes longer than the 600 ms that the probers allow.
In the second, the answers to probes wait behind those reports, and only the last gateway was told how large they are.

## Fix
A longer wait for every site would make all other matches late whenever a site has really failed. So a new gateway waits only on evidence (`SiteSubscription`).

- While no leader has answered it, it asks the followers for the last beat in their log. If beats are still being closed, the site has a leader that is about to hand over, and gets up to 1.5 s.
  A site that has lost its majority closes none, and is named as soon as before (`BrokenLinkTest.aSiteThatLosesItsMajorityAtATakeoverIsNamedInTime`).
- A site announces a message of 32 kB or more to every coordinator that may become its gateway. One that does so waits for its first answer until a line of 1 Mbit/s would have carried that message.

## Cost
Other sites' alerts wait meanwhile, where they used to go out with the site wrongly named. A site that is cut off just after such a message, and at a takeover, is named up to 4 s later.
Without a takeover that was so before. A review measured 3 s and more in both cases, and `BusyLineTest.soIsOneThatHasJustAnnouncedALargeMessage` and `soIsSuchASiteAtATakeover` are expected to fail.
A stolen member can hold up a takeover in the same way for 8 s, as it can an active gateway. Each large message brings a few more of some bytes.

## One very wide event
A report is split between keys, so one event of 250 kB is announced for 2 s, and a cut just then is noticed after more than the 2 s (`BusyLineTest.soIsOneThatIsSendingOneVeryWideEvent`, which is expected to fail).
A shorter wait would name a healthy site. The link would have to tell its gateway of a message that has come in part, which is not built.
