# Accepting a loss

## The problem

We killed s2c, saved for 8 s, killed s2a and s2b, and started s2a on an empty disk beside s2c. Their `/ready` said to start s2b, "on an empty disk if need be".
Once we had, the site went on from s2c's log. It had acknowledged 9,602 events, and numbered the next one 2,601. There was no `gap`, and `status` exited with 0.
The coordinators still held a lost event, and put it into an alert under a number that was free again.

The [vote gate](vote-gate.md) waits to hear from every member, because one of them holds each entry. It took that for granted, and so did its model, which never let the last copy of an entry be lost.

## Noticing

An entry is on a majority of the disks, so none is lost unless a majority have forgotten. A member therefore needs to know whether its disk is *intact*.

| option | why not, or why |
| --- | --- |
| Count the empty logs | A member that has fetched half of the log and restarted is not empty. Nor is a copy. |
| Count the disks that are proven current | No proof outlives a reboot, so each power cut would need a command and leave a `gap`. |
| Keep a file's inode number | A wiped folder's numbers are soon used again. |
| **Keep a file's change time, from when the member first caught up** | It outlives a reboot, and no copy has it. |

Members without that mark wait if they are a majority. They wait even if the third member has stayed up, since it may have been cut off from a later leader.

Three empty disks are a new site, as far as its members can know. So each site names its *incarnation* when a gateway subscribes, the alert log keeps it, and a gateway refuses any other that no operator has accepted.

## Recording

The record must come before the first new batch, whoever is elected and whatever crashes. An entry that the forced member appends could come too late, or never.
So `force-vote` raises the high bits of the Raft term. Every later entry carries that, and every replica sees it change at the same place. A site saves nothing from there until a checkpoint has begun a new incarnation.

Our first version kept the operator's consent only in memory. A forced member that had to reopen its log while it fetched 60 MB then waited for the command again. It now marks its disk as intact once the new term is on it.

## Numbers

Nobody knows the highest `seq` that was acknowledged: coordinators see few events, and the site may have been cut off. A fixed jump would be made twice if a second loss took the first with it. So the next `seq` is the time in microseconds,
which a JavaScript number still holds exactly. The site's indexes use distances between numbers as array positions, so they keep dense numbers, and each batch also has a public one. Reports skip ahead in the same way.

## The coordinators

They may hold events that the site no longer has, and limits that it no longer keeps. Having the site restate its keys is not enough, because it does not name the keys that it has forgotten.
`LostSiteLogTest` shows an alert on a lost event when that is all that happens. The log therefore gives every lane a new id, as after [a restore](streams-and-restored-logs.md), and the site is not heard until it has.
All sites then index their events again. Forgetting only this site would be cheaper, but would be one more kind of recovery, for every standby too, and one that is almost never run.
