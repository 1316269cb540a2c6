# Loading a shard at the speed of the lines

## The problem

At 400 sites a takeover never ended. Until every site's snapshot is in, each key that is spoken of is opened and looked up at all sites, for about 650 bytes.
That was so for a first claim too, and a cold start brings one for every phone. The snapshots that would end this came last in every queue, and their window shrank under the load that their absence caused.

`insitu rig` shows it on one machine: 400 sites, 2.5 million phones on two cores, one site away, and the active location killed. At 9355888e no planted match was alerted in the next 55 s,
64 shards were still loading, and 15 healthy sites were named.

## The design

1. **A first claim is stored, and its key is not opened** (`DeferredClaims`). Weights only add up, so it is enough to weigh the key again whenever a site restates it. A bit for each slot says which keys need that.
2. **A snapshot has three passes:** near keys, other claims, events. A light claim can complete a match only on a key that is near one, and such a key has a push or a limit at some site.
   So the sites are the durable record of nearness, and no log of it is needed. Lookups end after the second pass, whose size does not grow with a storm's events.
3. **A mention of a key with only one claim is that claim.** The owner then sees that the key is light. This needs no new format.
4. **Each site's part follows its line** (`LinePace`), and the common window heeds only the mailboxes and links that bulk work is in.
5. **Live statements and lookups earn the snapshots a share,** whatever the queues.
6. **`SiteQuota` counts what the shards hold and what waits in their mailboxes.** It used to charge 1.5 kB for each key until all shards had done a tick, and dropped pages when ticks were late.

## Options

| option | why not |
| --- | --- |
| Store first claims with no lookup, and evaluate after the load | A match that such a claim completes waits for the whole load. |
| Find the near keys with the scan for suspects | A site weighs only some tens of thousands of keys a second, and in a storm that takes hundreds of round trips. |
| No pass for events; fetch them when needed | Pending windows would lack their probabilities for a whole window after each takeover. |
| A share by counted statements alone | A push costs twenty claims, so in a storm it is a few percent of the time. The rig showed that: see below. |
| Three scans in all | The heavy suspects and the replay each hold a promise that a test checks. There are now more kinds of scan, not fewer. |

## What was measured

Each row is one run on a machine on which other programs took three to eight of the same sixteen cores.

| build, in the rig's takeover on a calm day | loaded after | late matches | healthy sites named |
| --- | --- | --- | --- |
| 9355888e | never | all of 202 | 15 |
| all six points | not in 50 s | 145 of 340, by up to 34 s | 0 |
| and [fewer messages](slow-coordinator-makes-more-work.md) | 16 s | 8 of 300, by up to 4.5 s | 0 |

The six points were not measured one by one. With 400 sites they were not enough together, since the messages cost more than the statements in them.

**In a storm with full windows, the rig's takeover still takes over 45 s.** At first the owners got 40,000 restatements a second, nearly all for lookups, and after 35 s had only an eighth of the near keys.
The few live statements earned next to nothing. With the share that lookups earn, they got 90,000 a second and had a third of all keys after 45 s, with both cores full and no site named.
The rig's owners have 400 links for one core each, where those of the full size have eight cores.

With three sites and 2.1 million phones on one core, a takeover loaded in 19 s with no late alert. One in the third second of a cold start loaded in 25 and 34 s, and 4 and 6 of 446 alerts were late, by up to 2 s.
All of those were of the second around the takeover, whose recent mentions name 150,000 first claims. Looking no deferred claim up while the shards queue did not help (the run with 6), and was dropped.

## What failed

All of these were in the simulator, whose coordinators are a hundred times slower than real ones.

- **One target of 80 ms for the window, with no hurry after a return, and snapshots taking turns with the replay.** It removed five constants, and broke fourteen tests: held matches missed their 5 s, and live ones were up to 0.7 s late.
  The window's tuning and the order of the scans are as they were.
- **Near keys always without their events.** Most have one or two, which cost less than the head that says they are missing, and each then needed a fetch. Those now come with their terms.
- **Giving room to the site with the lowest slot.** A site that was still in the last shard of an older pass starved, and that shard never got a checkpoint. It also put all bulk work on one worker.
  Sites now take turns, and go by their oldest beat only in a long replay.
- **No lookups of suspects in the first beat of a takeover.** It helped the test that it was made for. But a broken link between teammates is noticed later than the recent mentions reach, and those matches came late.
- **Letting the lookups of held matches earn a share too.** The snapshot then delayed the very matches that were overdue.

`LoadedTakeoverTest` passes with little to spare, and small changes of pace move single alerts by some hundred milliseconds either way.

## What is left

- With 400 sites and a core for each owner, the recent mentions take 1.5 s, so the matches of a takeover's first seconds are late. In a cold start they should leave the first claims to a second scan.
- While a site is away, the pending list waits for the replay. In a cold start that is as long as a snapshot, since it names every new key again.
- `tools/recovery.pml` does not model deferred claims or the passes. The proof, `ColdStartTest` and `ScanTest` do.
- Below feature level 9 a snapshot has one pass.
