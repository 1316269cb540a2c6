# A site that was alive but made no progress held back all alerts

## How it showed
A member sent reports that never closed a later beat. Matches that lay wholly at other sites got no alert for as long as that lasted, and the rules said `live`.
A site that answered probes but reported nothing did the same, with no ill will: its link had stayed congested.

## Cause
A site was left out only if it was silent, and the watermark waits for every site that is not left out.

## Fix
Each owner now judges the sites by their progress (`StalledSites`). A site whose reports have been incomplete or over two beats old for 5 s is left out of verdicts and
named, as an unreachable one is, until it has caught up. That covers reports that close no beat, that keep jumping, that name an unknown catalog or that are
unsound, and a scan for lost reports that is never answered.

A slow coordinator must never get a site named. So the time counts only while another site keeps up by way of the same gateway.

A gateway's only site has none to be compared with. At first it was named when its gateway was merely slow, and never when it sent nothing at all.
Now it counts as stalled only while it closes no further beat, and a gateway gives up any site of which it has had no report for 10 s.

## Test
The four tests of `StolenMemberTest` whose names end in `NoOtherSite`, and in `BrokenLinkTest`,
`aSlowGatewayGetsNoSiteNamed` and `aGatewaysOnlySiteAnswersProbesButReportsNothing`.

## Cost
Other sites' alerts are up to 5 s late each time a site begins to stall. A healthy site whose line is full [gets up to 20 s](busy-line-is-called-unheard.md).
Alerts wait without such a limit for one that is its gateway's only site, for as long as it goes on closing beats.

## What is still open
A member that keeps to the protocol can still hold back a rule that covers its site, by saying that the rule lags there. The rule then shows as `lagging`.
An honest site may say the same, and promise 3 does not allow leaving that one out. Believing only what a majority of the members confirm would end it, and we have not
tried that yet. `StolenMemberTest.aFalseClaimThatARuleLagsHoldsUpNoOtherSite` is expected to fail.
