# Sparing the third location

## The problem
At the full size, the log's blocks were 262 of 597 wire bytes per 1,000 events at a storm's peak, and 138 of 344 in a steady storm. A pushed event crossed its site's line, and then went to two voters.
The standby needs it, and is the second durable copy. The third location only ever read it after it had become the standby itself.

[We had turned this down](naming-relayed-pushes.md#the-feeds) for four reasons: a voter without the events can lead, can be the source of a snapshot, can't decide which alerts the log refuses, and needs a repair.

## The options

| option | why not |
| --- | --- |
| A relay that the standby fsyncs, in place of blocks | It is a second replicated store, with its own commits, restores and snapshots. Its trial cost 40% more around a site's cut, since that site's hour then goes through the log. |
| The third voter gets nothing until it is needed | It could not help to commit until it had caught up, so the loss of a location would stop the log for minutes. |
| It gets each entry at once and without events, and its answer is held back | If the leader dies, it may win the election with an entry whose events only the dead one has. If the standby is slow, the entry must be sent again and overwritten. |
| Erasure codes | The standby needs all of the events anyway. |
| Marks in place of events | They cost over half as much, twice, and the feed would have to carry the events again. |
| The leader decides which alerts are refused, and writes that into the entry | It would have to rewrite entries and search those that it has not applied, and a leader may itself lack the events. |
| A replica waits with an alert until it has fetched what it needs | Applying the log would then depend on the network, also in a replay an hour later. |
| The repair goes through the log, as new blocks | It needs no new messages. But an hour of a storm would fill the log's window for 20 minutes, and reach the voter that has it too. |
| **An entry goes to the third voter after its commit, abridged. A replica notes what it lacks, and fetches that when its team works.** | Chosen. |

Only the first was ever run. Three things made the last one small:

- **Raft never counts an abridged entry.** The leader holds that append until the other follower has the entry and it is committed. So any voter may still lead, and nothing about elections changed.
- **Lacking events is an ordinary state of a replica.** It is a row for each site in the store, so snapshots, mirrors, restores and rebuilt voters need no thought of their own. An owner that lacks an unheard site's events waits for all sites, as it already did for events that nobody had room for.
- **The refusal of alerts became coarser, and so needs no events.** An alert is refused if a site that it leaves out is in an abridgeable block that its owner had not read. We had [rejected that rule](one-record-of-what-was-sent.md#the-decision), since a site that catches up always has such a block.
  But an owner knows which sites those are, and puts their events in ordinary blocks. A site is declared unheard later than its last block is committed.

`tools/spared.pml` has 22,752 states and no error, and Spin finds one when any of its five parts is switched off.

## What else took entries for the same everywhere
- A mirror proves its history by a checksum of its last entry and the size of all before. Both are now those of the whole form, which an outline carries in six bytes.
- A proposer knows its entry by its bytes, and a team that has just stopped may get its own back abridged.
- The scrub repairs a rotten entry from a peer, and stopped the member if the sizes differed.
- A new leader guessed that a follower's log ends where its own does. The spared voter is now a round trip behind, and a wrong guess costs two more. The leader takes the end that the follower gave during the election.
