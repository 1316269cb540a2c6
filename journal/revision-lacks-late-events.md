# The last revision left out events that the returning site had saved

## How it showed
An alert left out site A and counted site B. Then B was cut off too, and A saved a second, late event of the window. When A returned, the revision counted only its first event, and named no site as `unheard`.
No further record followed, so the full probability was never given. Found by an independent tester of the core.

## Cause
While B is away, a revision is exact only as of B's last report. It was made as soon as any one event of A counted by then, and a revision that names no site is the last.

## Fix
A revision is not made as of an instant that leaves out an event which a site came back with (`Revisions.revise`). It is set aside until B returns, as it already was if none of A's events counted.
A hit that is certain is still revised at once, since no event can change it.

At first that held only under an owner that had seen A return, since nothing else knew when that was. An independent tester found that a restart of the coordinators undid it.
An owner that has missed the return now takes it to be as late as it can have been, which is when it took the shard. It also waits until A's reports have got that far.

A review then found that the time of a return was still trusted if the owner had seen one as a standby, although it may have been paused through a second cut of that site.
If the log had the window as of the first return, and one of its sites was away, the last revision lacked the events of the second cut. Now no return counts as earlier than the taking of the shard.

## Test
`RevisionTest.aRevisionWaitsForAllThatItsSiteCameBackWith`, with no takeover, a standby's and a restart, `anOwnerThatMissedAReturnWaitsForTheSitesBacklog`
and `anOwnerThatMissedASecondCutWaitsForAllThatTheSiteCameBackWith`.

## Cost
Such a revision comes only when the second site returns. If that takes over an hour, the window gets a `gap` record, where it used to get a partial revision.
That wait can't be ended (`RevisionTest.aRevisionComesWhileASecondSiteOfItsWindowIsAway` is expected to fail). A record has one `as_of` for all sites. One that counts A's last event is later than B's last report,
and two runs that differ only in what B has saved since then look the same. So such a record must leave B out, and would tell less than the alert did.
After a restart or a takeover, a revision also waits for B if A saved an event of the window only after its return.
