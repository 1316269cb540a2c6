# A revision was replaced by a gap

## How it showed
An alert left out site A and counted site B. If the shard moved while each of them was away, no one owner had the events of both. The log then got a `gap` in place of the revision.
Found by the review of the code at the start of the round.

## Cause
What an alert had counted was only in the memory of the owner that raised it.

## Fix
An alert or a revision that leaves a site out takes its window's events into the log with it (`Command.Counted`, `CountedEvents`). An owner that can't ask a site takes that site's events from there,
and revises as of the instant for which they were logged (`LoggedWindow`). No event changes the probability of a certain hit, so only its evidence is logged. That keeps floods out of the log.

A's events may have been saved after that instant. An exact revision then needs a later report of B. So A's events are logged too, and the revision follows when B returns, whoever owns the shard and wherever A is by then.
Only if B stays away for over the hour does the window still get a `gap`, since nobody knows what B had saved by then.

A window of over a thousand events goes to the log in several parts, beside the rule's alerts and not ahead of them. An owner that dies before the last part has left nothing that a revision can use.

## Test
`SentEventsAreForgottenTest.noOneOwnerHearsBothSitesOfARevision`, and in `RevisionTest` the cases in which an owner never heard a site.

## Cost
While a site is away, each alert takes two to three times its bytes in the log, and more if its window has more events than its evidence shows. They stay in the store for about 70 minutes. Nothing changes while all sites are heard.
