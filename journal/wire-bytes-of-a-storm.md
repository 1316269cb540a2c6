# Where a storm's wire bytes go

## The problem
[At the full size](full-size-on-limited-lines.md) a `mixed` storm cost 355 to 1,472 wire bytes per 1,000 events. The targets were 380 at its peak, and 250 once it is steady. Nothing said what those bytes were, so nodes now count them by kind.

    ./insitu rig --cores 2 --members 2 --sites 24 --phones 1800000 --storm-at -540 --history 560 --history-speed 8 --seconds 160 --matches 1

Each of these 24 sites has the load of one in 400, so a line carries what it does at the full size. Its keys take four bits less. The fixed costs between locations weigh 17 times too much.
Every figure is of one run on eight quiet cores, per 1,000 events, in seconds 75 to 95, which is the peak. The second run had another seed.

| | before (bacf3dbe) | after | floor of this design |
| --- | --- | --- | --- |
| headers on the lines | 238 | 120 | 53, with one round of pulls in a beat |
| pushes | 140 | 133 | about 120 |
| claims, pulls and the rest | 70 | 69 | |
| the log of sent events, two copies | 265 | 194 | about 170 |
| alerts and the sites' beats | 20 | 18 | |
| headers between locations | 108 | 108 | under 20 at the full size |
| all | 841 | 642 | |

The floors of pushes and of the log are estimates from how the calls are drawn: 9 to 16 bits for a time, 8 for a duration, and 4 to 13 for a chance. **So no coding reaches 380 with so many pushes.** Only fewer records can.

Two later runs also had the wider claims for known keys (6cd4e0c9). They had 10 and 12 sites on three shared cores, and kept every promise. The figure for the full size only takes out most of the fixed costs between locations, and is an estimate.

| | measured | at the full size | target |
| --- | --- | --- | --- |
| a calm day, after ten minutes: 40 for claims, and 36 for headers on the lines | 171 | about 90 | 55 |
| the storm's peak | 577 | about 500 | 380 |
| a minute later | 409 to 431 | about 340 | 250 |

## What each change gains alone
Codings were compared on the very same messages, recorded from such a run with one site cut off.

| change | before | after |
| --- | --- | --- |
| Pulls leave in bursts (`RequestBursts`): headers on the lines | 238 | 120 |
| A logged event is coded by its key's last one (`KeyTrails`, `RowModel`): bytes each, before the peak | 7.4 | 5.0 |
| the same at the peak, where most are light and come in runs | 6.0 | 4.8 |
| a pending window, which had no model | 35 | 7.5 |
| a counted event, likewise | 18 | 6.1 |
| an alert whose evidence is among its counted events | 85 | 25 |
| Entries of up to 60 kB are coded, and a checkpoint's keys by its last list: kB in 30 s | 259 | 6 |
| the beats of a gateway's 12 sites, as differences | 43 to 74 | 3 |
| an event that is pushed again as an exhibit, by its site's numbering and the callee before it | 12.6 | 11.2 |
| any other push, by the size of the number before | 5.3 to 6.8 | 5.2 to 6.6 |
| a push under a pair of numbers no longer repeats them: bytes for both, in a unit test | | 0.1 |

The sites' beats, checkpoints and settled beats also share the entry of the beat's block now. With the differences, that took all upkeep of 400 simulated sites from 53.9 to 40.9 kB a second, or from 27 to 20 per 1,000 events at the full rate.

Coding the whole log takes 3.9 µs for each logged event, where it took 3.0. The trails take up to 128 MB for each follower at the leader, and 96 MB at a follower. They are empty on a new connection, and hold only keys that are digits.
On a calm day with 8,000 phones they gain nothing: a logged event cost 9.0 bytes and costs 8.9, as it is alone in its entry.

## When pulls leave
An owner works through a beat for 150 to 250 ms, and sent what it had every 10 ms. A busy site got ten messages in a beat, and answered each.

| option | outcome |
| --- | --- |
| Two fixed instants in each beat | Not built. A pull that just misses one waits 200 ms, and quiet clusters would wait for nothing. |
| One unanswered message for each site | Not built. It adds a round trip, which is most where there is least slack. |
| **Wait until the burst pauses, for 100 ms at most, and only in a crowd** | Chosen. A site gets 2.4 messages in a beat. |

On the same seed the median of 160 planted alerts went from 587 to 599 ms, and the slowest from 913 to 1,163. Other changes lay between those runs. The wait adds up over an alert's rounds.
So we then allowed it only while the log commits in 200 ms, where 300 are planned for.

## One copy of the sent events
It would save half of the log's 194, and was not built. Raft gives every voter every entry, and a voter without the blocks could not apply the log's check of an alert. So blocks need a store of their own, with fsyncs, a fetch for an owner that lacks some, and repair after a lost disk.
A new standby would have to copy up to an hour of them, which is about a gigabyte in a storm. The smallest form that we found treats blocks as a cache, and lets an owner that lacks one wait for all sites. That is sound, but late after two faults in turn.

## A location's loss
At the peak it cost each of the 24 sites 0.93 MB: restated pushes 36%, claims and terms 31%, headers 21%, and lookups 10%. Lookups go to every site, so 400 sites pay more each. We changed nothing but the pushes' coding.
Scans as datagrams would save most of those headers, but a lost one would be noticed late, just when no time is to spare.

## What went wrong
- **We expected alerts to be dear.** They were 2% of the peak. What a cut-off site added was pending windows, counted events and checkpoints, which all went in their stored form.
- **The first run with bursts showed no gain.** The rig's sites did not answer a new message about tokens, which each coordinator then repeated every second.
- **400 beats took 50 bytes however well they were foreseen,** since a message is padded in proportion to the memory that it may take.
