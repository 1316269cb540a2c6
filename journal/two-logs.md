# Two histories of one log

It was found by the review of commit 6c9dd5b.

## How it showed

A site started once without its volumes. The operator put the disks back one by one, as `/ready` advised, and the site then served 30 of 90 acknowledged events, with no `gap`.
Coordinators were restored on empty disks, and one returned with its earlier disk. It was ready, and served other records than its peers.

## Cause

Raft takes two entries with the same term and index for the same. A log that is founded anew, or goes on from copies, counts through the same terms again, so the leader's entries were appended to another history.

## Fix

**Each log has an id.** Once all members have answered that they have none, the first by name draws one, and the others take it before Raft starts. Every connection names it, and a
member refuses Raft's calls from another log. In the vote gate a member with another log counts as an empty disk. `LogChoice` decides who gives way:

| the member's log | it gives way to |
| --- | --- |
| a site's, which has had streams from the coordinators and so may hold batches | only a log on most disks, in which an operator has since accepted a loss |
| a site's, which never had any | any log that has |
| any other, such as the coordinators' | the log that serves, or else the one on most disks |

So when the first of a site's real disks returns, the two members of the empty log give it up, and the site waits as it does for any two lost disks. `force-vote` would then go on from the real disk.
A member that gives way moves its files to `log/superseded/`, and never deletes them. Voters that have met another log as they started record a restore.

If all members have answered, and only empty disks bear the id of a used log, they give that id up. At first they went on under it, and then overwrote the real disks as those returned.

**Terms go on from the wall clock** whenever a group starts and none of its members is running, and after each restore. Copies of one log have the same id, but now never write different entries in the same term, and Raft cuts off what differs.
It can't take back a snapshot, so the members also note the term of each restore. One that returns with a snapshot and no later entry gives way.

A wall clock that was once far ahead leaves terms that no right clock reaches, so at first two histories shared their terms again. A term that is over a minute ahead of the clock now takes a step whose length depends on the moment.
The earlier history may then have the higher terms. A member whose last entry is of a later term than most others serve in gives way, with or without a snapshot.
Such a disk still won if it returned while all three members restarted, since nobody was serving. A member whose last term is ahead of the clock now also gives way if most disks are intact and end in earlier terms.
Whatever it had committed is on one of those. The others in turn do not give way to one disk that stands alone like that.

**A mirror** already showed a checksum of its last entry, but only in its first message. If that was lost after a quick restart, the voter fed it where its last run had left off. The voter now checks every message, and the mirror takes nothing before an answer.

## Test

`TwoLogsTest`, `LogChoiceTest` and `MirrorLogTest.aMirrorThatRestartsOnADiskOfAnotherLogIsNotFedWhereItsLastRunLeftOff`. The Spin model has only one log.

## Cost

A new file, `log/raft/identity`, 25 more bytes in a status and 8 in a greeting. Founding a log takes one more exchange. `insitu_log_term` jumps at each cold start, and a generation now has 2^44 terms.
Superseded logs take up the disk until an operator deletes them. A voter whose Raft was already running on a log that must give way starts anew within its process.
