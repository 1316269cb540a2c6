# One member could claim that its site had lost its log

It was found by the review of commit 6c9dd5b.

## How it showed
A process with one follower's files named an incarnation that began in ten years. From the next takeover on the site was refused, and
`force-vote` could not mend that. When it named a new one every 50 ms, all sites indexed their events again each time, and no rule raised an alert.

## Cause
A gateway registered whatever incarnation any member named.

## Fix
An incarnation is registered only when a majority of the site's members name it (`IncarnationCheck`). A true one is an entry of the site's log, so
a majority has it. The gateway asks the other members, who answer whether they lead or not. A bound on the time alone would not have done,
since a forged loss of just now locks the site out as well.

## Test
`StolenMemberTest.aLossThatOnlyOneMemberClaimsIsNotAccepted`.

## Cost
A site that has accepted a loss is heard one round trip later, and only when coordinators can reach two of its members. The links have one new message.
