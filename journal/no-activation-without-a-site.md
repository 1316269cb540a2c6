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
A version that is over 55 s old when such coordinators first see it still waits for a site, since its age may only show that their clocks are fast.
`WrongWallClocksTest.aVersionThatIsOverdue…` shows that, and is expected to fail.
