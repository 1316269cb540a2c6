# One member of a site could move cluster time

It was found by the review of commit 6c9dd5b.

## How it showed

With the files of one follower, a process answered restarting coordinators with a time 100 days ahead. All sites followed, and their events and the alert log expired.

## Cause

`ClusterClock.learn` took the first running node's word over every memory, whoever that node was.

## Fix

A coordinator never takes the time from a site. What most members of a site agree on (`SiteClockReadings`) is one more estimate, and
counts for no more than one coordinator's memory of the same boot. A member that has nothing for its time but another member's word does not
repeat it to the coordinators or write it down, and a member with a sure memory does not give that up for one other member.

## Test

`ClusterClockTest` has a member that lies to coordinators that restart or reboot, and one that first deceives a second member.

## Cost

If one member is the only machine of a cluster that did not reboot, its memory no longer corrects the wall clocks of all others.
Two stolen members of one site can still move the time, if all coordinators reboot at once, or [if it is the only site](time-that-the-coordinators-lost.md).
