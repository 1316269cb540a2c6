# The vote gate

## The problem

Raft's safety rests on each member remembering its log, its term and its vote. We promise more: a
member may come back with an empty disk or an old copy, and it cannot tell which. Two things then go
wrong.

**It votes for too short a log.** A and B acknowledge entries while C lags. A dies, B returns with an
old disk and elects C, and C's log overwrites A's when A returns.
`ForgetfulMemberTest.withoutTheGateThatLosesAcknowledgedEntries` does exactly this with the gate
switched off, and all 20 acknowledged entries are lost, with an old disk and with an empty one.
`itElectsNoLaggingSurvivor` takes the same steps with the gate and loses none.

**It follows a deposed leader.** A leads and is cut off. B and C elect B and commit. C returns empty,
has forgotten B's term, and gives A a majority for other entries at the same indexes. No vote is
involved, so refusing votes is not enough. We found this one by reasoning.

## The rule

Every start is treated alike, and so is reopening the log after a disk fault. The member asks the
others for their term and their last entry.

1. It accepts nothing from any leader until it has heard from every other member, or from enough
   caught-up ones to include a witness of every majority that it may have been part of (2 of a group
   of 3, 3 of 5, 6 of 12). The highest term among them is its floor. It refuses leaders below the
   floor, and votes only in terms above it. That stands in for the forgotten term and vote.
2. It then has an empty entry appended through the leader. Once it has applied that entry it is
   caught up, and votes like any other. The one entry proves that the leader is current, that the
   member holds all that was committed before, and that its replica has applied it.
3. Until then it votes, for itself too, only if it has heard from **every** member, and only for a log
   at least as complete as the best of theirs. This is how a new group starts, or one that lost
   power, or two of three that restarted together.

Why 3 is safe: take an entry that was acknowledged before the member started, and of which a copy
survives. Its holder is among those who answered. By Raft's usual argument, a log whose last entry is
no older than the holder's has that entry too. Entries that the member acknowledges after its start
are in its own log, against which Ratis checks a candidate as always.

Why only some witnesses are not enough to vote: with five members, the leader may still be counting
the member's old confirmation of an entry that none of the three witnesses has yet. Why witnesses are
believed only from 1.3 s after the start: an election that holds the forgotten vote must be over, or
the witness may not have voted yet. That is our one assumption about time, and groups of three, which
always hear from everyone, do not need it.

All of this is argued and tested, not proved by machine.

## Options that we only reasoned about

- *Gate only an empty disk.* An old copy looks like a healthy one.
- *Open after a while.* The dead member may stay away longer than any while.
- *Open when the member has reached the leader's commit index.* The leader may be the deposed one.
- *Keep a start counter with the peers.* It shows that a disk is old only if the peer that knows is
  reachable, which is the same condition as ours, with more state.

## The price

In a group of three, a member that restarts **while another is down** stays out, even with its own
disk, and the group saves nothing until the absent one is back or replaced by an empty machine. To the
two who are present this looks exactly like the cases above. For the same reason, a group that has lost
power needs all its members to start. A member also does not vote while it replays its log.

## What else forgets

- A leader remembers what a follower has confirmed, and Ratis never lowers that, so an idle leader
  would never refill a wiped follower. `FollowerSender` lowers it when the follower refuses.
- Ratis does not count the vote of an empty log. That guards only one of our two cases, and would
  strand a pair with one disk replaced, so we hide the voter's last entry from it.
- Since every start is gated, dropping damaged data is safe. `LogRepair` cuts a torn last segment at
  its last sound entry, because a power cut may tear it on all members at once, and moves the whole
  log aside for any other damage. A group of one has no peers, and refuses to start instead.
