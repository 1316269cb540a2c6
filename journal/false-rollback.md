# One member could make its site look rolled back

## How it showed
While the two other members of a site were down, a stolen one went on reporting, on beats that the site never closed. When the others returned, their log ended before the last beat that the
coordinators had heard of. The site took that for [a rollback](site-rolled-back.md), and saved nothing until an operator accepted a loss that had not happened.
Found by the author of the check for rollbacks.

## Cause
A gateway was a witness to whatever any one member reported.

## Fix
`SiteWitness` follows *runs* of reports from one member. A run ends with a report from another member, or after 1.5 s without any. Its beats count only once a second member has said
that its own log has closed a beat since the run began, which the gateway asks. Until then the alert log is told to ignore what the site's events in an alert would show.
The reports themselves are used at once, so no alert waits.

## What is still open
A stolen *leader* that reports on into the outage, without a break, is believed. The coordinators then see just what they would see if all three members had run on and been rolled back.
Telling the two apart takes a second member's word for every beat. Sent by itself, that doubles a quiet site's traffic. Carried by the leader, it comes a beat later, and so doubles the span in which a true rollback goes unnoticed.
We kept the better check for lost data. Such a leader can also stop its site through the site's own log, so [no check can end this](what-a-lying-leader-can-do.md).

## Test
`StolenMemberTest.reportsDuringAnOutageDoNotMakeTheSiteLookRolledBack` and `aFormerLeadersReportsDoNotMakeTheSiteLookRolledBack` fail without the fix.
`aLeaderThatReportsOnIntoAnOutageDoesNotMakeTheSiteLookRolledBack` is expected to fail.

## Cost
After each change of leader or gateway, the gateway asks the members once or twice, and the alert log gets one more small entry. The links have two new messages.
For that second or so, and for as long as the gateway reaches only the leader, it witnesses no new beat. A rollback that undoes nothing but such a span goes unnoticed.
