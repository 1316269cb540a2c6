# A warm or a cold successor

## The problem
After a takeover in a storm, each key that a site speaks of is opened and looked up at all 400 sites. On the rig those lookups take the cores that the snapshots need, and alerts are late for as long as the load lasts.

## The two designs
**Cold** (782a7287). The successor has only the checkpoint and [the record of what was sent](one-record-of-what-was-sent.md), which holds windows but counts in no verdict.

**Warm** (431d7380, merged into the history without its changes). A key is *near* once more than a first claim was said of it. Each shard also logs a changelog: for each beat, the statements on its near keys, all terms of a key that has become near,
and a link to the block before. The standby locations apply it on their workers. A successor whose chain is whole has each site restate the keys that it has mentioned since the last block. It then looks up no near key, and loads only the other keys' claims.

The warm design was built as far as the comparison needed. It never repairs a broken chain, so a location that restarts stays cold. Its replica is outside the memory budget, it has no model in Spin, and only `TakeoverTest`, `AbsentSiteTest` and the rig were run on it.
Its statements are not compressed, and repeat the events of the blocks. Each standby follows all shards.

## The comparison
`insitu rig --cores 2 --seconds 85 --lose 2=s7 --kill 20=active-location --down 100`, with seeds 71 to 73. The two ran side by side, each on 16 of 32 virtual AMD EPYC cores, and changed sides for the second run.
That is 400 sites and 2.5 million phones at the peak of a `mixed` storm. Of 340 planted matches, 260 come after the kill.

| three runs | cold | warm |
| --- | --- | --- |
| slowest alert that came, s | 37, 34, 38 | 25, 9, 43 |
| slowest that came within 10 s of the kill, s | 7.6, 7.3, 7.5 | 5.6, 6.0, none came |
| late or never seen | 253, 254, 263 | 196, 130, 262 |
| of those, never seen before the run ended | 62, 56, 127 | 0, 0, 158 |
| keys known 65 s after the kill, in millions of 2.4 | 0.33, 0.37, 0.35 | 1.07, 1.19, 0.33 |
| open keys then, in thousands | 105, 110, 137 | 8, 16, 96 |
| bytes per 1,000 events before the kill | 2,275, 2,225, 2,136 | 5,585, 5,973, 34,591 |
| the same over the whole run | 25,990, 24,690, 23,616 | 11,090, 10,489, 22,352 |
| busy cores of 2 before the kill | 1.49, 1.51, 1.55 | 1.70, 1.71, 1.65 |

No load ended, and the checker found no wrong alert. The rig's own sites fell behind by 14 to 40 s late in every run, so the slowest alerts are partly the rig's.
In the third warm run some shards were taken over twice. We did not find out why, nor what its 34,591 bytes were.

## The decision
**Neither keeps the 2 s here. The warm design had the better slowest alert in two runs of three, and we still kept the cold one.**

- Warm alerts were 4 to 7 s late in the first 20 s too, with a sixth of the restatements. The two cores are three quarters busy before the kill, and a takeover adds the replay's evaluations to that.
- It pays all the time for a rare event, with 2.5 times the bytes. Compressing its statements would leave perhaps half of the excess. That is a guess.
- It needs the cold path as well, for every second loss, so it only adds code. Its one run with a second change of owner was the worst of all.

We had expected the warm design to be on time. It shows instead that lookups are only a part of the cost. It is worth another trial once a storm's evaluations leave half of the cores free.

## What the cold design took from it
Most lookups of a takeover are for first claims, and such a claim seldom completes a match unless its key has had a push. Every coordinator sees the pushes in the log, so it keeps a bit for each slot with one (`PushedSlots`).
That costs no bytes, and 4 MB of heap. Those claims are looked up as before. The room for all others shrinks beyond 16 sites, and they wait for the sites' near keys.

`insitu rig --cores 1 --sites 100 --phones 500000 --history 60 --seconds 35 --lose 1=s7 --kill 5=active-location --down 100` had only three cores in all. Its sites lagged by 0.7 to 5.4 s, so it calls every run too busy, and only the direction counts.

| seeds 81 to 83, 140 matches each | without | with |
| --- | --- | --- |
| late or never seen | 32, 45, 119 | 16, 18, 77 |
| slowest alert that came, s | 7.0, 11.0, 28.8 | 4.8, 6.1, 16.2 |
| the load, s | 22, 14, never | 17, 13, 25 |
| bytes per 1,000 events | 31,756, 18,630, 53,049 | 17,601, 11,673, 24,390 |
| healthy sites named | 0, 0, 38 | 0, 44, 47 |

The first pair is of an earlier build. One more run with the change is left out: its sites were 21 s behind before the kill.

We did not defer pushes as well. A snapshot's first pass brings a key's terms without its events, which would put each such key in doubt again, and have it looked up after all.

## Asked again, when deadlines outranked bytes
We did not build it anew. Bytes were only one of the reasons above: it was still late for 130 to 262 of 260 matches. It also lacks the repair of a chain, a memory budget and a model, and over 800 commits had come since.
[The forecast](forecast-of-lookups.md), which kept the logged events warm, collapsed at the full size. And the four cores at hand could not judge it: with 2.5 million phones, the rig's own sites were 27 s behind before the warm-up had ended.

At a size that they carry, the cold design leaves little to gain. `insitu rig --cores 1 --sites 100 --phones 300000 --history 60 --seconds 35 --lose 2=s7 --kill 10=active-location --down 100` loaded in 9.3 s.
Of 140 planted matches 3 were late, the slowest after 2.4 s, and the pending list waited 5.5 s. That is one run, with a quarter of the usual phones for a core, and says nothing of the full size.

One smaller form is in the product: each coordinator counts the logged events by slot, [for an allowance that rises](allowance-that-rises-during-a-load.md#a-key-that-no-snapshot-had-brought).
We also ranked rationed lookups by those counts. `RationedLookupsTest` then had 4 of its 8 matches on time. Their keys had been loaded already, and waited 2.5 s behind the snapshots' fixed window.
Closing that window while the mailboxes were 150, 300 or 500 ms long left none on time. Neither change was kept.
