# A site that is rolled back in place

It was found by the review of commit 6c9dd5b.

## How it showed

The disks of all three members were rolled back, as `zfs rollback` does, past events that had been alerted on. The site started as after any crash, gave out the same `seq` again, and left no `gap`.

## Cause

After such a rollback every file, time and device is as it was at some earlier stop, so nothing at the site can tell. The coordinators saw its reports go back, but went on with them.

## Fix

The coordinators are the witnesses. A gateway's `SiteWitness` keeps the last beat that each site has reported on, and names it in every subscription. For its successors that beat goes into the alert log
once in every beat. At first it went there only with each checkpoint, so a gateway that stopped along with the site forgot up to 10 s. Each alert also shows it for the sites in its evidence.

A new leader whose log ended more than 1.5 s ago, or has closed no beat since its own start, sends no report until a gateway has subscribed (`RollbackCheck`). It has sent nothing new by then, so a beat beyond the old end of its log proves a loss.
The site then saves nothing, and says why, until the operator accepts the loss. That leaves the usual `gap` and skips all numbers. The open question is in the site's log, so it outlives elections, restarts and a cut of any length.

This holds for a log without streams too. Those were exempt at first, so a rollback to a snapshot of a freshly installed site went unnoticed.

The site judges, and only after an outage. So a member that sends false reports can't stop a site whose leader is at work.

Members that have just started hold batches for up to 2 s, until the answer has come.

## What can't be told apart

- **Nobody has heard of the lost part.** If the site was cut off from the snapshot until the rollback, every disk and every coordinator is as it would be had the site stopped at the snapshot. The same holds for the last beat before any stop.
- **The rollback is only of the last moment.** A batch is acknowledged before its beat is closed, and the alert log has that beat up to a beat later. So a rollback of half a second can go unnoticed, or of about a second if the gateway stops too. Only waiting for the coordinators before each acknowledgement would close that, and a site must save without them. [The sender can show it](clients-as-witnesses.md).
- **The site can't ask.** It must save while it is cut off, and number its events without gaps after a mere restart. So if no coordinator answers within 2 s, it uses the numbers again. The loss is found when the link returns, and the `gap` covers those events too. `/ready` then does not advise to put the earlier disks back, since those lack the new batches.

## Test

`LostSiteLogTest.aSiteThatIsRolledBackStaysOutUntilTheLossIsAccepted`, with each kind of witness, `aShortRollbackIsNoticedEvenIfTheGatewayStopsAlongWithTheSite`,
`aRollbackToBeforeTheFirstStreamIsNoticed`, `killsAndCutsAtAnyInstantAreNotTakenForARollback` and `aSiteThatRestartsCutOffSavesAndIsCheckedWhenItReturns`.

## Cost

A site that restarts while no coordinator can be reached saves 2 s later, and any restarted member waits for the next beat. Each gateway adds an entry to the alert log in every beat, with a few bytes for each site. A subscription grows by one number. A member that sent false reports
during an outage could make its site wait for `force-vote`, so [a second member must now confirm them](false-rollback.md).
