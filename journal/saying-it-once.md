# What still crossed between the locations twice

## The problem
A run of e09a2ea1f at the full size, with one site cut off, had these wire bytes per 1,000 events. The targets were 260 in a steady storm and 430 at its peak.

| | seconds 220 to 540 | the peak |
| --- | --- | --- |
| on the lines: pushes, headers, claims, the rest | 76, 37, 30, 3 | 136, 66, 25, 6 |
| the log's blocks | 63 | 131 |
| counted events | 2 | 57 |
| the standby's feed | 37 | 35 |
| headers between locations | 16 | 31 |
| alerts and outlines | 1 | 7 |
| all | 265 | 495 |

Each push and each claim must cross twice: its line, and once between locations. So we looked for what crossed a third time. We recorded all messages and log entries of a rig and of simulated storms, and coded them again.

    ./insitu rig --cores 3 --members 1 --sites 100 --phones 4000000 --storm-at -540 --history 560 --history-speed 8 --seconds 100 --matches 1 --lose 2=s7 --seed 9301

## Counted events
An alert that leaves out a site [logs its whole window](revisions-by-any-owner.md), so that any owner can revise it. Among hundreds of sites one is nearly always away. At the peak that was 533 bytes for each alert, mostly for harmless calls that the blocks had just carried.

| option | outcome |
| --- | --- |
| Code them better. | Our first plan. But 533 bytes for well over a hundred events is already near what their times and values hold. |
| Abridge the command for the third voter, and let that fetch it later. | Not built. It needs a second kind of page, and its own record of what is lacking. The standby's copy would stay, and so would the work of coding and storing it. |
| Log nothing, and revise from the blocks. | Unsound. A block does not say when an event was saved or whether it is an exhibit, and nothing would show that the blocks have the whole window. |
| **Refer to the blocks.** | Chosen. |

A site numbers its events as it saves them. So those that an alert counted are a run of the key's events that count for the rule: a first number, a count, and a checksum of numbers and times (`BlockReferences`). Exhibits and runs of under eight stay spelled out, and so do windows that are kept long.

The blocks are read only when a revision needs a site that is away, and that its owner never heard. A replica that was [spared](sparing-the-third-location.md) them fetches them first, and the revision waits for that.

**The price:** if the blocks lack an event, the checksum fails, and the revision waits for that site as if nothing had been logged. It can't be wrong. We know of two ways to that. An owner dies just after it has alerted on over 256 events that were not logged yet. Or some coordinator had no room for the site's reports.
We had feared a third, a restored log, and wrote a guard for it. Its test showed that the checkpoint goes back with the log, so the replay logs those events again. The guard is gone.

To see how often it fails, a trial build referred to even single events, and looked up each reference at once. In eight kinds of the ordeal's seeds, most of them stopped early, all of over 1,500 lookups succeeded where the replica had fetched the blocks. The ordeal's tiny limits now also refer to single events.

| bytes for each of the rig's 1,477 alerts | to the standby | to the third voter |
| --- | --- | --- |
| before | 93 | 224 |
| **with references** | 58 | 108 |
| from four events on, and not eight | 58 | 104 |

The rig's history keeps one harmless call in eight, so its windows had only 36 events. What is left does not grow with them: 7.6 exhibits, the window and a reference. So we expected 18 of the peak's 57.

## Two smaller changes

| change | before | after |
| --- | --- | --- |
| An alert is coded by the window of the counted events before it: bytes for each alert and follower, on the same entries | 26 | 17 |
| A limit that only [cuts a claim](tightening-unasked.md) goes with its named push: limits and names per 1,000 events, lines included | 12.0 | 8.6 |

The second is from minutes 2 and 3 of `traffic mixed --sites 40 --phones 90000 --onset 0 --seed 9303`, simulated with the three example rules. Keys take a byte more at the full size, so it saves more there.
[An earlier try](naming-relayed-pushes.md#what-each-further-change-gains-alone) had gained nothing, but sites did not cut their claims then. Our first measurement gained nothing either: it had four sites, whose allowances make cuts needless.

## At the full size
One run of ab3724bfe had all three changes, and other work too. None of its alerts was missed, false or double, and 19 of 41,040 were late.

| wire bytes per 1,000 events | steady, before | now | the peak, before | now |
| --- | --- | --- | --- | --- |
| counted events | 2.1 | 1.5 | 57.3 | 16.2 |
| alerts | | | 6.0 | 4.0 |
| the feed | 37.1 | 34.7 | 35.3 | 38.0 |
| the lines | 146 | 144 | 233 | 231 |
| all | 265 | **260** | 495 | **445** |

So the steady storm just meets its target, and the peak misses by 15. The feed was a tenth smaller at the peak too, until second 637. Then it doubled for ten seconds, while one machine's sites were starved.
The standby had not asked again, so the gateways must have sent pushes in full of their own accord. We have not traced why.

## Not built

| idea | its gain per 1,000 events, by our sums | why not |
| --- | --- | --- |
| Keep an event's number for every 250 ms, and for each push of the last beat | 3, and 10 at the peak | It relies on numbers that follow the times closely. Our generator's do, but not those of a site with several senders. |
| Learn the gaps between a key's pulled events by its own rate | under 2 at the peak | |
| Name a fresh event that an alert takes along while its block is in flight | about 1 | They were 3% of the rig's blocks, but mostly for its many held windows. |
| Twice as many statements in a message of the feed | about 1 | A gateway sends 36 segments a second, and only a part of those come from the limit. |
| Name the pushes of a quiet feed too | up to 200 bytes a second | It would flatter the simulated records of small traces. But the standby would be a commit further behind, for nothing that a line would notice. |
| A second level before all events are pulled | up to 20 at the peak | Of the harmless calls that a simulated storm pulled, 38% were of keys that never alerted. But a real match would take another round trip. |
| Ask only sites with a claim, and no site for its exhibits alone | about 25 at the peak | Three of an alert's five requests are for exhibits. Its evidence would lack those sites. |
| Code a claim in the feed by the keys of the neighbouring site | 8 | Both ends of a link would hold all 60 million claims in order. |

## What stands in the way
- **The lines.** Their pushes take about what the calls hold, and the beats of 400 sites take 18. Only fewer claims or a later alert would bring them to 120 and 180.
- **Calm traffic** costs its claims twice. On the rig (`--storm ordinary`, 4 million phones, seed 9304) the feed took 1.05 times the lines' claims, the blocks 0.9 times their pushes, and headers between locations 4.6 kB a second.
  Added to the 59 that the full size cost without a standby, that is about 90, against a target of 65.
- **Sparse traffic** has [a floor](keys-that-are-seldom-seen.md#the-result) of 189 for the same reason, against a target of 170.
- **One rule still costs a line 1.18 times `central`,** for [the known reason](storms-under-several-rules.md#rules-that-are-dear). We did not work on it.
