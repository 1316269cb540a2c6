# Staying warm

## The problem
In [the third run at the full size](where-the-time-goes.md#the-third-run-735695cff), the active lead died, and its team was a warm standby again after 27 s. When the member came back, it was dealt its shards, and its teammates dropped them.
Its copy had not ended 43 s later, when the active location died, and 977 alerts were late. So the team threw away keys that it had, to fetch them from 80 ms away.

There were three more ways to lose keys that were still there. A member that stood still for 0.6 s dropped all of its own. One that was stopped on purpose took them along. And every cold start cost the standby its shards.

## Who owns a shard
| option | for | against |
| --- | --- | --- |
| The newcomer stays unfit until it has copied its share. | The assignment stays a function of who is alive. | It needs the reports meanwhile, so it is a member after all, of a second kind. Nothing is gained for a member that leaves. |
| Never give shards back. | No copy. | After two deaths one member has all, and a new member never helps. |
| Each member also keeps a teammate's shards. | Even a death leaves the standby warm. | Twice the heap and processor time in the standby, which any team may become. |
| **The owner is the preferred one of those who hold the shard.** | The heartbeats have the masks already, so all members still work out the owners alone. Joining, draining and stopping are one case. | A team can be promoted half way. |

Only the last was built. In the standby, a gateway deals a shard's statements to its owner and to the preferred member. That one copies from the owner, says that it holds the shard, and so becomes the owner. Holders that are over 5 s behind rank after the others.
A teammate calls its copy whole only when it has seen the shard's events in the log, as an active owner does, since nobody would replay them for the taker.

The active team follows the same rule, or a promotion half way would load the rest. But a member can't copy there, since its effects are on or off for all of its shards. So an unbalanced active team yields to a warm and balanced standby, and evens itself out as the standby.
If none comes in three minutes, the holders stop saying that they hold those shards, and the newcomer loads them from the sites. With one team, or at level 14, they do so at once, which is the old behaviour.

`tools/promotion.pml` now has balance. If the standby's own balance is not asked for, the two teams can change roles for ever. Spin also showed that a failure in mid-move makes that move happen twice, which costs no load.
It holds with three changes. With four, Spin finds two spare moves: a location dies while another is still two epochs behind, and both survivors take over. [That has since been mended](flapping.md#the-model). The model leaves out the members within a team.

## A member that was paused
It used to forget all, since "all that it believed is stale". That is true of who is alive, but its keys are only *behind*, and its cursors say by how much. A standby whose feed has stopped is in the same state, and can already be rewound or promoted.
So a member without a role now rests as such a standby, until its last report is 30 s old. We first meant to drop the keys if it woke in the active team. But that is the promotion of a standby that is behind, and leaving the case out was less code.

Two things were missing. The promoted team's gateways had no reports from before their promotion, and the paused member has mostly read less than they were fed. So a standby's gateways keep what they are fed.
And a team of one is not alive while it listens after a pause, so the third team was named at once. A resting member now says what it holds, and a warm team is preferred to a standby that is still copying.

## The cold start
We took the loss for one member's, because the three logs said 43, 21 and 0 shards, and suspected its quota. But each log printed only the first change. All three lost all shards within 60 ms, at the instant of the beat at which the relay trims its buffers.
[Wider bursts](holes-in-the-feed.md) had let a link carry 500,000 claims a second, and a cold start begins with 670,000 for each gateway, on code that is not compiled. The buffer counted 270 bytes for a claim, so its 200 MB were about a second of that.

No rate is enough for every surge, so the backlog must be cheap to keep. A report is now packed once it is relayed, and at once when the buffer is half full. A claim then takes about 25 bytes, and the same room holds eight million.
The log now says why a member has lost shards, and tells each fall in their number.

`rig --cores 3 --members 1 --phones 10000000 --heap 7000 --history 0 --storm ordinary --seconds 20` gives one gateway a full-size gateway's share. In one run each on 16 cores, the old standby was lost at second 3 and cold for 21 s, and the new one stayed warm.
The run's bytes between locations fell from 1,609 to 856 per 1,000 events, and the active coordinator's heap from 1.9 to 1.3 GB. But 9 and 11 of 200 alerts were late, by up to 0.9 s, while the rig's sites lagged by 0.8 s. So the standby was not the cause of those.
At the full size too, the late alerts came while the sites' machines were full, and took up to 15 s to acknowledge a batch.

## The copy's speed
| limit for 30 million phones, which are about 1.3 GB packed and 240 MB coded | s |
| --- | --- |
| a line of 1 Gbit/s | 2 |
| coding on 24 idle cores. A profile of the rig gave 1.4 µs a key at each end. | 2 |
| the same on the 5 cores that the active team can spare at the peak | 9 |
| **6 pieces of 256 kB at a time for each of three members, at 150 ms for a round trip with coding** | **43** |

The third run's 2 MB a second for each member were that window, and no processor or line. So the pace, which shrinks when answers queue, now goes on to 18 pieces at a time.
Coding was 97% of the giver's work, and ran in the shard's turn, where its verdicts waited for it. It is now a task of the kind that gives way to live work, at both ends. Teammates do not code at all.

Small copies were bound by round trips too: 64 shards, six at a time. The room now doubles with each round trip until an answer queues, and a shard that ends early lets another begin. By itself, that took a simulated standby of 100 keys from 4.0 to 3.3 s after the death, and one of 60,000 from 4.5 to 3.5 s.

## Results
`rig --lose 2=s7 --matches 20 --history 200 --kill 3=active-first --down 15 --kill 36=active-location --seconds 62`, in turns on 32 idle cores with 10 million phones, and seeds 7301 to 7303.

| | 1f8eb5500 | 28469b256, before its rebase |
| --- | --- | --- |
| warm after the member's death, s | 7.5, 7.0, 6.7 | 6.5, 6.4, 6.0 |
| **cold after its return, s** | over 10, 9.5, 8.5 | **0, 0, 0** |
| warm after the location's death, s | 13, 12.2, 12.0 | 10.3, 9.5, 8.5 |
| late, of 1,240 | 3, 0, 0 | 1, 0, 0 |
| slowest alert, ms | 2,310, 1,753, 1,429 | 2,028, 1,980, 1,285 |
| first page of the pending list, ms | 1,247, 225, 185 | 301, 127, 88 |

The second row is the ownership's gain, and the first and third are the copy's. The late alerts came at the location's death, in the two runs whose host was busiest.
In the simulator, a standby is warm again within 3 s of the end of a pause of 1 or 15 s, and its member copies nothing (`StandbyCopyTest`).

### Every kind of failure
These ran once each on 32 cores, on ad1fdf03b and 920c57c9f, with `rig --lose 2=s7 --matches 20 --history 200 --down 20` and seeds 7331 to 7336. The faults of a run were 33 s apart. *Waited* is how long the cores waited for their host, in all.

| R | faults | late | slowest, ms | pending list, ms | warm again after, s | waited, s |
| --- | --- | --- | --- | --- | --- | --- |
| 80 | `active-first` dies, `active-last` is paused, the location dies | **68** of 1,680 | 5,374 | **2,795** | 5.8, 6.3, 10.4 | 308 |
| 80 | `active-first` is paused, `active-last` dies, the location dies | 0 of 1,680 | 1,408 | 160 | 6.2, 6.0, 9.7 | 2 |
| 80 | the location dies three times, 90 s apart | 0 of 3,960 | 1,651 | 155 | 8.7, 9.8, 10.5 | 5 |
| 150 | `log-leader` dies, `standby` is paused, the location dies | **3** of 1,720 | 2,058 | 285 | 8.7, 5.8, 11.0 | 17 |
| 150 | `log-leader` is paused, `standby` dies, the location dies | 0 of 1,720 | 1,844 | 419 | 7.2, 5.2, 11.0 | 12 |
| 150 | the location dies | **549** of 549 | over 26,000 | 20,027 | never | 1,248 |

The first five named no healthy site, and refused no batch. In the first, the promotion took 3 s, and the work later moved twice without a fault. We did not trace that. In the fourth, the sites restated 210,000 statements, also untraced.
The last had collapsed before its fault: the rig's own sites were 82 s behind, all were named, and matches were still without an alert when it ended.

On small real clusters with one coordinator in each team, five takeovers 5 s apart in a storm made no alert late. A site's cut within a second of a takeover made 2 late, by up to 212 ms, and a site's leader that failed with the coordinator made 3 late, by up to 125 ms. Each is one run.

### At the full size
On 812f31e5d, the location's loss 90 s after the lead's made 1 alert late, where it had been 977. The cold start made none late, and cost no shard, though the standby was over 5 s behind for 12 s.

But the dead lead's third took **64 s** to copy, where it had taken 27, and a whole copy took 42 s. The teammates had fetched about 78 MB, of about 83, when the lead was ready again after 42 s. About 66 MB more followed.
So we infer that their copies were all nearly finished and none was, and that all were dropped for the preferred member's. More shards at a time have made that worse. Why they got only 1.8 MB a second is not traced: suspect the pace, which now also counts the wait for the coding.

## What stands in the way
- **A copy that has been begun does not count as held,** so a member's return throws it away. [The member now waits for it](flapping.md#what-made-the-standby-cold).
- **A death** takes keys out of the location, and a copy must cross the line. 3 s of its time are the wait after a promotion, the pace's start and the last commit.
- **A site that was away during a cold takeover** still costs a whole copy when it returns. A copied shard inherits the debt, so it would need that site's snapshot and a replay by *all* sites since the takeover, which soon is more than the copy.
  The standby could take only the snapshot, and drop the replay once the owner's checkpoint has. We did not build that, since it needs a new case in the proof.
  A run with 1,000 real sites met it at once: 21 had started late, and the first one's return cost 9 s without a standby.
- **An owner gives nothing while any heard site owes it a scan.** In that run, a location's loss in a surge left the sites scanning for over a minute, and no new standby had a shard after 60 s. For the first 40 s, next to no piece was sent.
  Among so many sites, one may always owe something. Both limits would go if the standby made all its own scans by way of the feed, as it does for [a few holes](holes-in-the-feed.md), and took shards with their unfinished scans. That costs the sites' lines each scan twice.
- **What only hurries a cold load** is all still there. Each part has a fault test that it was built for, and no takeover without a warm team may get worse.

The same run had two promotions without a fault. One gave a member that had started late its share, and the other came when a member stood still for 0.4 s as the surge began. After each, the demoted team was warm within 0.1 s.
