# The replicated log on Ratis

This describes the layer up to 1ecc7e8. [It has since been replaced](replication-library.md), and the classes named here are gone.

## Why Ratis

Sites keep their events in a replicated log, and coordinators their alerts. We wanted a maintained
Raft for Java 17 with TLS. We did not compare libraries ourselves. The project began with someone
else's single runs of Ratis, SOFAJRaft, Aeron Cluster and Kafka, in which Ratis was neither the fastest
nor the smallest, but was fast enough, and was the one on which a vote gate and trimming by marker had
been made to work. We took that as given. Everything below is our own measurement.

Ratis 3.2.2 keeps the log, counts votes, decides what is committed and serves the gRPC protocol. We
use its transport plug-in for four things of our own: the [vote gate](vote-gate.md), the moment at
which an election is called, the loop that sends entries, and a check on what a follower confirms.
That is more than we expected to write.

## How the figures were taken

`Trials`, in the node module's tests, starts real processes with mutual TLS behind relays that add the
round trip. It kills or pauses the leader 20 times, and times from the signal until **every** survivor
has had an entry acknowledged. The machine had 32 cores and was shared, at a load average near 30.

## Failover

Median and worst of 20, in milliseconds:

| group | Ratis's timer, paused | ours, paused | ours, killed | ours, paused, machine overloaded |
| --- | --- | --- | --- | --- |
| site of 3 | 485 / 850 | 491 / 579 | 566 / 617 | 511 / 1,095 |
| 3 coordinators, 80 ms | 1,124 / 2,233 | 765 / 948 | 856 / 950 | 798 / 1,216 |
| 3 coordinators, 150 ms | 1,596 / 3,681 | 1,100 / 1,237 | 1,182 / 1,334 | 1,112 / 1,506 |
| 12 coordinators, 150 ms | | 1,116 / 1,289 | | 1,144 / 2,431 |

The last column ran beside nine fault soaks on the same disk. The first is commit abdb81b with
`Succession` switched off by hand and timeouts of 250–400 ms for the site and 450–750 ms for the
coordinators, at a load average above 60, so it is not a like-for-like comparison. Killed is slower than
paused, probably because the survivors are processes that have only just been restarted.

Ratis's follower sleeps for a timeout and then checks whether a whole one has passed, so it notices a
death after one to two timeouts. It then spends a round trip on a pre-vote, and ties are left to chance:
its 20 failovers took 23 terms at both distances. Our followers instead ask each other from 250 ms of
silence (325 ms for coordinators), and all pick the same successor, which stands at 450 ms if a majority
is silent too. Every series of 20 took exactly 20 terms, so no vote was split and no returning member
disturbed the leader. Ratis's timer remains as a backstop of 1 to 2.6 s. A site on two cores that it
shared with six busy loops had no election in a minute.

**At 150 ms we miss the 1.1 s that an alert can spare.** What remains is 325 ms of silence and five
round trips: the last heartbeat's way and the answer's (a half each), the question, the vote, the new
leader's first entry, and the entry itself. Ratis takes no entry before that first one is committed.

## Bytes between coordinators

Both directions, for each follower, at 80 ms. Wire bytes add 52 for each packet that the kernel counted,
bare acknowledgements included. Entries had 100 bytes, and came once a second.

| | idle, TLS / wire bytes a second | an entry, TLS / wire bytes |
| --- | --- | --- |
| Ratis's messages and settings, at our heartbeat (abdb81b, changed by hand) | 779 / 1,475 | 573 / 973 |
| ours | 457 / 1,178 | 245 / 436 |

An entry that a follower forwards costs about 440 wire bytes more, once. With 12 members (measured at
abdb81b) the figures for a follower were the same. We dropped the commit indexes of all members that
rode on every message, the group's and members' names where the connection implies them, the second
connection, and the metadata entry after each commit. A short heartbeat announces the commit instead.
We had guessed that the messages were the cost, but three fifths of the idle bytes are TCP/IP headers.
Only a slower heartbeat than four a second would cut those, and it would add to every failover.

## Bugs that tests found

- **An acknowledged entry was lost, with no disk at fault.** One series of pauses hung on a member
  whose commit index lay beyond its log. Ratis accepts a batch at once, but adds it to the log only after
  the previous batch's fsync. A follower with a slow disk voted without seeing those entries and then
  confirmed them to the old leader. `SlowDiskTest` reproduced the loss. `FollowerWrites` now puts entries
  in the log as they arrive, and confirms none once the term has moved on (4acb0e2).
- **A follower never caught up.** In a soak of random cuts, pauses, wipes and restarts, all four runs
  stuck. Ratis's gRPC appender rewinds for every refusal, also of requests sent before the last rewind,
  and each rewind causes more refusals. Its rewinds also race with its sends. We had guessed that
  overriding a few of its methods would do (abdb81b). `FollowerSender` replaced it (da89768).
- **A follower stuck just after taking a marker,** in 2 of 15 later soaks. From Ratis's source, it then
  drops its queued writes and never answers them. We now send a marker only when none is under way, and
  nine further soaks (416 faults, 102,000 acknowledged entries) neither stuck nor lost an entry. We did
  not reproduce this one on purpose, so the cause is inferred. The soak was a throwaway program.
- **No group of more than one formed** in the first version (49a6331), which gave gRPC an unresolved
  address. Its test run had timed out in silence, and was mistaken for a pass.

Found by reading Ratis, and avoided: its read index is not confirmed anew while the commit index stands
still, so a barrier is an empty entry; a request without a previous entry commits one entry too many;
and it does not sync a new segment's directory.

## Disks

With a leader's 40 MB file system filled up, the longest append took under 0.7 s in six runs, the member
reported "No space left on device", and it had caught up within 2 s of space returning (at abdb81b or just
before). A leader whose fsync hangs gives way after 2 s; that append took 3.1 s. Real power cuts were not
tried here, only torn files.
