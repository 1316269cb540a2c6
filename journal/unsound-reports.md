# A site's malformed report stopped the coordinators, or silenced the site

It was found by the review of commit 6c9dd5b.

## How it showed
A pushed event with too few values ended the coordinator that got it, and then each one that took over. One empty report that closed a beat a year
ahead made the gateway ignore the site's true leader from then on, while its rules said `live`.

## Cause
The link's codec knows nothing of streams or of the time, and nothing after it checked a report. A member could also go around the gateway, by asking a
coordinator to relay its report to a teammate.

## Fix
- An owner checks each statement against its lane before any shard sees it (`StatementCheck`): the types and number of its values, its
  probabilities, its key and its times. A message that fails counts as lost, so the site is asked to say it again, and is [left out](site-that-makes-no-progress.md) if it can't.
- A gateway believes a report only up to the next beat. That is always sound, since what is closed up to one beat is closed up to every earlier one.
- A coordinator relays nothing from a site to a teammate.

Random statements found one more case: a time close to the end of the range was passed on in a pull, and corrupted what an honest site had promised. Such times are refused too.
So is a claim that events of the future have expired, which left a gap that reached as far ahead as the member liked.

## Test
`StolenMemberTest.aPushThatDoesNotFitItsStreamIsNeverEvaluated`, `aReportThatClosesAFutureBeatDoesNotSilenceTheSite` and
`aReportCannotGoAroundTheGatewayByWayOfATeammate`. `aClaimThatEventsOfTheFutureHaveExpiredLeavesNoGap` is for the gap. `HostileSiteTest` sends random statements, reports and answers to scans.

## Cost
The control thread looks at each pushed value once. We have not measured that.
