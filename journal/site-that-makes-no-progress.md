# A site that was alive but made no progress held back all alerts

It was found by the review of commit 6c9dd5b.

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

## A rule that is said to lag
A member that kept to the protocol could still hold back a rule at all sites, by saying that the rule lags at its own. An honest site with no memory left did the same.

An honest site that is not paused works off the backlog of a rule that is over an hour old at a good pace. So a site that lags for such a rule, and for 5 s neither speaks of a key nor moves a watermark,
is [left out for that rule alone](unheard-while-preparing.md) until it has caught up (`StalledRules`). An owner that pauses a rule tells its teammates, since a coordinator's overload must get no site named.

`StolenMemberTest.aFalseClaimThatARuleLagsHoldsUpNoOtherSite` and the first test of `StalledRuleTest` failed before the fix. The second fails if teammates are not told of a pause.

## What is still open
A member that also keeps its watermark creeping, or keeps speaking of keys, looks just like an honest site under a costly rule, and promise 3 does not allow leaving that one out. The rule then shows as `lagging` at all sites.
So does a rule in its first hour. Having other members confirm the lag would not end it, since a stolen member can stand for election, and then writes the site's log.
