# Matches that had waited for all sites expired under another site's gap

## How it showed
The check of the promises found it on real processes, in a cut of several minutes with events that came almost an hour late. Three matches of a rule with `WAIT FOR ALL SITES` expired while they were held.
The log's `gap` named the site that was away, where they had no event. A reader who looks for the gaps at a match's own sites found none.

## Cause
A gap named only the awaited site. To see what else it stood for, a reader had to know which rules had waited for that site at the time, and the log does not say.

## Fix
When the log takes a site's gap, it also writes one with the site `*` for each rule that waits for all sites, covers that site, and was in force in the span (`Rulebook.heldBack`).
It does the same if the site is removed or its loss is accepted after windows have expired, and for a replaced or deleted version that is dropped while the site is still away.

## Test
`HeldMatchesExpireTest`, `RulebookTest.aRuleThatWaitedForASiteGetsItsGap…` and `soItDoesWhenThatSiteIsRemoved`.
The ordeal's checker takes such a gap only after an outage and for expired windows, and lets it excuse nothing (`CheckerTest.takesTheGapOfAWaitingRule…`).

## Cost
One more record for each such rule and each gap of a site, unless it would repeat the last. The same entries of the log now give other records, so the formats of the data and of the links are raised.
