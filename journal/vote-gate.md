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
others for their term and their last entry. Unless it can [prove its disk](#proving-that-a-disk-is-current), this follows:

1. It accepts nothing from any leader until it has heard from every other member, or from enough
   caught-up ones to include a witness of every majority that it may have been part of (2 of a group
   of 3, 3 of 5, 6 of 12). The highest term among them is its floor. It starts Raft in that
   term, with its vote in it spent. That stands in for the forgotten term and vote.
2. It then has an empty entry appended through the leader. Once it has applied that entry it is
   caught up, and votes like any other. The one entry proves that the leader is current, that the
   member holds all that was committed before, and that its replica has applied it.
3. Until then it votes, for itself too, only if it has heard from **every** member, and only for a log
   at least as complete as the best of theirs. This is how a new group starts, or one that lost
   power, or two of three that restarted together.
4. If a majority of the members have empty or copied disks, none of those gets as far as step 1, unless the group is new or is the coordinators', which [records a restore](offsets-after-a-restore.md) instead.
   At a site, [only the operator can accept that loss](accepting-a-loss.md).

Why 3 is safe: take an entry that was acknowledged before the member started, and of which a copy
survives. Its holder is among those who answered. By Raft's usual argument, a log whose last entry is
no older than the holder's has that entry too. Entries that the member acknowledges after its start
are in its own log, against which Raft checks a candidate as always.

Why only some witnesses are not enough to vote: with five members, the leader may still be counting
the member's old confirmation of an entry that none of the three witnesses has yet. Why witnesses are
believed only from 3 s after the start: an election that holds the forgotten vote must be over, or
the witness may not have voted yet. That is our one assumption about time, and groups of three, which
always hear from everyone, do not need it.

## The loss that the soak found

The argument for rule 3 says that an entry's holder is among those who answer. That was true on Ratis, whose leader commits nothing before it has written it.
SOFAJRaft commits on any two disks, and we reported only entries that were on the disk. So a leader with a hung disk sent entries, one follower confirmed them and
came back with an old disk, and heard of them from nobody. It elected the third member. Then the old leader's disk woke, and it committed the entries on its own
copy and on the forgotten confirmation. Our first model had passed, because it took a leader's append to be durable at once.

A leader now reports what it has sent, written or not, and `SlowDiskTest` holds it to that. Thinking it through showed a second way: the leader commits on both followers just
after one of them has answered, and crashes before it writes or answers itself. So answers count only if every question was put after each answering run had first been met.

## Proving that a disk is current

A dead machine plus any restart used to stop a site. The peers alone can't help: to them, a member with its own disk looks exactly like one with a copy taken at the moment
that they lost contact. So the proof has two halves.

1. **These are the very files.** After each change, and before anyone hears of it, the member rewrites a `WriteMark` with its run's number, its term and last entry, the file's own
   inode, the time, and the kernel's boot id. A copy has another inode, content restored in place has a later change time, and a rolled-back volume has usually seen a reboot.
2. **No run came in between.** The very disk may have been unplugged while the member ran on another. But that run had to hear from everyone, so a peer that has stayed up knows the last run, and confirms that it is the one in the mark.

With both, the member votes at once, like any Raft member. The mark costs one unsynced write for each sync of the log. It rests on one assumption, which the operator is told of: a
file system is not rolled back in place without a reboot. We thought of keeping the mark in `/run`, but a node writes nothing outside its data folder. A farewell to one peer at a clean stop would need no
assumption, but does nothing for `kill -9`.

The two times may differ by 20 ms. We first allowed 100, and the test that restores old content in place failed once. It does so in 110 to 190 ms
when the machine is busy, so we take it that one run was quicker than the tolerance.

For the rest there is `insitu force-vote`. It counts a majority as everyone, and skips to the next multiple of 2^44 in terms. That leaves behind any which only the absent member knows, and marks the place in the log.

## The model

`tools/vote-gate.pml` is Raft for three members with crashes, unsynced entries at the leader, and own, swapped, copied and empty disks, which may take the last copies of an entry with them. `tools/check-vote-gate` has Spin search all of its states.

| gate | terms, entries, restarts | states | result |
| --- | --- | --- | --- |
| whole | 2, 2, 2 | 103 million, kept as hashes | no loss |
| whole | 2, 1, 2 | 6.4 million | no loss |
| whole | 3, 2, 1 | 8.0 million | no loss |
| without the check of the candidate's log, the term floor, or the witness | 2, 2, 2 | | a loss, in each case |
| reporting only written entries, as at 836ea2c | 2, 2, 2 | 4.5 million until found | a loss |
| without the second round of questions | 2, 2, 2 | 16.8 million until found | a loss |
| without the mark of an intact disk, as at b3b6844 | 2, 2, 2 | 4.0 million until found | a loss |

The first row takes about ten minutes. Spin kept only a hash of each state, so a collision could hide a few. The next two rows are exact. The model leaves out requests that arrive late, snapshots, the override, and groups of five.

## Options that we only reasoned about

- *Gate only an empty disk.* An old copy looks like a healthy one.
- *Open after a while.* The dead member may stay away longer than any while.
- *Open when the member has reached the leader's commit index.* The leader may be the deposed one.
- *Keep a start counter with the peers.* It shows that a disk is old only if the peer that knows is
  reachable, which is the same condition as ours, with more state.

## The price

In a group of three, a member that starts **while another is down** stays out if it has rebooted, or has a copied or empty disk, or if no peer has stayed up. The group then saves nothing
until the absent one is back, or the operator accepts the risk. So a group that has lost power needs all its members to start.

## Damage

Since every start is gated, dropping damaged data is safe. The log is cut at its first bad record, and all before it is kept, because a power cut may tear the last write on all members at once. Damage that is [no such tear](damaged-last-log-file.md) makes the disk count as lost. A bad term
or snapshot moves all files aside. A group of one has no peers, and refuses to start instead, unless only its last segment is torn. The `Scrubber` rereads 256 kB a second and mends
committed entries in place from a peer. It reads through the page cache, so it sees rot on the disk only once a page has been evicted.

## Why a rebooted member waits for one that is gone

Take three members. C is cut off, and A and B acknowledge a batch. Then A goes, and B's machine starts again from a snapshot of its disk that lacks the batch.
C has seen both fall silent and B come back, and B sees a sound disk after a reboot. That is all that they see too if B has merely rebooted, and nothing was acknowledged.
So whatever lets them go on in the second case does so in the first, and drops a batch that A still has. Only A, or an operator who accepts that risk, can end the wait.
