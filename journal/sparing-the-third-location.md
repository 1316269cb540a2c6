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

## Bytes
`rig --cores 2 --members 1 --lose 2=s7 --matches 20 --seed 8601`, seconds 20 to 40, one run each on eight idle cores:

| wire bytes per 1,000 events between locations | 1f8eb5500 | spared |
| --- | --- | --- |
| blocks | 176 | 86 |
| outlines | | 1.4 |
| the feed | 77 | 76 |
| counted events | 25 | 35 |
| alerts and pending windows | 19 | 18 |
| headers | 55 | 60 |
| all | 353 | 277 |

Counted events grew, since those for the spared voter can no longer be named by a block that it has just had.

**A change of the standby pays back what was saved in the last hour.** After the location's loss in that run, the new standby fetched 9.2 MB in 40 s, and sparing had saved 9.1. A page is coded by itself, and still takes only about 7 bytes an event.
It is sorted by site and time, which makes up for the keys that it has not learned.

Two runs lost the active location in the storm. In one, 8 of 2,000 planted matches were late, by up to 450 ms, and in the other none of 1,500 was. The one late alert that the rig took apart was raised after 1,935 ms, and committed in 154.
1f8eb5500 had late ones in a like run on the same day, raised after 1,944 ms.

## The commit
At the full size a commit took 150 ms at the peak, where a round trip is 80. On the rig it takes 93, so the cause had to grow with the load. We had three guesses.

| guess | the test | outcome |
| --- | --- | --- |
| TCP's window shrinks between the beats' bursts, or its pacing spreads them over a round trip. | 140 kB in each beat through two network namespaces that were 80 ms apart, with BBR, Cubic and Reno | Wrong: 81 ms, and 84 to 87 for nine in ten. |
| An entry passes about 25 threads, and each waits for a core behind the shards. | The rig's shard threads got time slices of 20 ms, so that others preempt them. It changed every 8 s. | No gain on two cores: 94 ms against 93. |
| One thread of the leader codes the entries for both followers. | Three voters with real stores in one process on eight idle cores, 80 ms apart. Each beat had 20,000 events: a burst of 21 full entries, and 45 small ones as alerts bring. | That thread took 10 to 11 µs for an event, or 45% of a core, nearly all in the bursts. |

| from the append until the leader has applied it, in ms; two runs of 10 s each | half | 90% | 99% |
| --- | --- | --- | --- |
| small entries, both followers get all | 88, 87 | 121, 112 | 202, 232 |
| **small entries, one is spared** | 86, 86 | 98, 94 | 117, 111 |
| full entries, both get all | 109, 101 | 138, 128 | 161, 175 |
| **full entries, one is spared** | 98, 97 | 107, 108 | 125, 118 |

So sparing mends that part. The leader's thread still takes 7 to 8 µs, and the profile of the coder is flat. Two smaller changes were not measured alone:

- A mirror's append waited on its lead behind the entries that were being applied. It now goes to the log from the link's thread.
- Our first rule sent entries whole once a commit was 100 ms late. A burst could cause that, and the second copy then made it longer. While the standby keeps accepting entries, it now gets 300 ms.

## Mirrors of a distant voter
When a team's lead was dead, its two mirrors got their entries uncoded from another location: 1,400 bytes per 1,000 events at the full size, which the report counted on the sites' lines. They are now coded as between voters.
Within a location they stay plain, since the coder takes 4 µs for an event.

## Pushes that went in full
From second 545 of the third full run, the feed doubled or tripled for 5 s at a time. That is what follows when a standby drops named pushes and asks again. We could not tell why it did, and suspect that its log took over 200 ms for a burst.
It now waits for up to a second while that log moves.

## What stands in the way
Each push and each claim now crosses between locations once, at about what it takes on its line. That is the floor for a standby that has all keys and is the second copy.

| | the measurement | what might mend it |
| --- | --- | --- |
| The feed carries each claim again. | On a carrier's first minutes at 1,000 sites, claims took 2,320 bytes per 1,000 events on the lines and 2,350 in the feed. | Feed only the keys that have more than one claim, and let a promoted team count one unknown claim for each other key until it has loaded them. That is a cold load of most keys at each takeover. |
| A claim is mostly its key. | Sorting the claims of 5 s together would save about 3 bits of 32, by our sum. | It would put the standby 5 s behind, so we did not try it. |
| The spared voter gets the counted events of each alert that leaves out a site. | About 40 of the 276 bytes at the full size's peak, with one site away | Fetch them as the blocks' events are fetched. |
| Each entry takes two packets to each follower. | Headers are 60 of those 277, and were 33 at the full size's peak. | Joining the spared voter's appends of 50 ms would save about 5 at that peak, and delay its readers. |

## At the full size
One run of 812f31e5d, with the command of [the third run](where-the-time-goes.md) and other changes too:

| wire bytes per 1,000 events between locations | steady storm, before | now | the peak, before | now |
| --- | --- | --- | --- | --- |
| blocks and outlines | 138 | 68 | 262 | 151 |
| the feed | 37 | 37 | 35 | 36 |
| counted events | 2 | 2 | 22 | 52 |
| headers | 19 | 18 | 33 | 31 |
| all | 196 | 125 | 358 | 276 |

We had expected 32 for the counted events. The feed no longer doubled before the peak: it took 33 in seconds 540 to 600, where it had taken 62. Distant mirrors took 270, where it had been 1,400.

**The commit did not gain at the peak.** Half took up to 150 ms as before, and nine in ten up to 200, for 250. With 1,000 sites and hardly any events, half still took over 100 ms. So the coder was only a part of the cause.

**The lead's death at the peak made 239 alerts late, where it had been 85.** The location's loss made one late. For the 8 s after that death, half of the commits took up to 600 ms, and the log carried about a sixth more than was offered.
That is the time of a full window of blocks, behind which each alert waited. We could not tell what bounded the log: its leader's threads waited for cores, and it also coded entries for the dead lead's two mirrors. [It was the cores](a-log-short-of-cores.md), and not the sparing. Three changes came before we knew that, and none was measured alone:

- The window for blocks is a quarter as wide after a promotion and while commits queue (`BlockWindow`). In a model of a log with a fifth to spare, the slowest commit then takes under 350 ms. A backlog that nears backpressure widens it again.
- Mirrors without a lead follow the voter of a team that is not active.
- No block is abridgeable while the standby's voter is away. They go whole then anyway, and with slow commits the coarser refusal would cost an alert a second commit.
