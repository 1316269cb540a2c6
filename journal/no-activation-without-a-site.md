# Coordinators that had started without a site activated no rule

## How it showed

An independent tester of the operator's tasks found it on real processes. The coordinators started on empty disks while the only site was down. A rule that was put stayed `preparing` until the site
returned, and so did not answer for the windows that ended meanwhile.

## Cause

Their time came from wall clocks, and stays a proposal until a site has seen it. No rule was supervised by such a time.

## Fix

A version waits for the time to be confirmed for the 55 s that it may prepare, and is then activated. Its put was dated by the same time, so that trusts the wall clocks no further.

## Test

`WrongWallClocksTest.coordinatorsThatBootOutOfReachOfAllSitesMakeARuleLiveWithinAMinute`, and the next test there for the clocks that are fast.

## Cost

If the wall clocks were wrong, `live_from` is off by as much as the put's date.

## A version that is overdue at the boot

A version that was over 55 s old when such coordinators first saw it went on waiting for a site, since its age might only show that their clocks are fast, and `live_from` must not lie in the future.

It now waits for 20 s, counted in the lead's rounds. It is then live from an instant that has come whatever the wall clocks say: its put, or the last beat that the log has of any site if that is later, plus those 20 s.
In both cases, a version whose window is longer than the sites are sure to have kept events for is now refused, as it is when the time is confirmed.

The tests are `WrongWallClocksTest.aVersionThatIsOverdue…` and the three after it. The cost is that such a version's `live_from` lies within the outage, so it also answers for the windows that ended during the rest of that.

## Still open: an overdue version that replaces another

At first that held for every version. An independent tester then showed on real processes that the replaced version lost all its matches since that instant, although it had been shown as in force.
Starting the new version by the unconfirmed clock is no better: if that is fast, the start lies as far in the future. So a replacement again waits for a site, and the old version goes on answering.
`theVersionThatAnOverdueOneReplacesAnswersForAsLongAsItIsInForce` shows that no match is lost, and `anOverdueVersionThatReplacesAnotherBecomesLiveWithoutASite` is expected to fail.
