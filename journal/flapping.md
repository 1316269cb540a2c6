# Why one promotion led to the next

## The problem
In [the fifth run at the full size](where-the-time-goes.md#the-fifth-run-77f7990e4-it-collapsed), a member dropped out while the log was slow. Two teams then took over from each other five times in 32 s, until one was cold.
The logs said that a team had become active, and never why. So the first change was two log lines: why a member gives up its work, and what a team saw of the one that it replaces.
That run's logs are gone, so we can't say which of the causes below it met. Each was reproduced, and each gives that picture.

## Old heartbeats
In the simulator, 24 sites sent calls while commits took 0 to 2 s longer, and a random active member was paused for 0.35 to 1.3 s, eight times in each of six runs.
Four of the 48 pauses moved the work **three times**, and one of those left the standby cold for 20 s. Each was a pause of the lead.

Another location's heartbeats go to one member, which passes them on. A lead that woke up passed on all that had queued, after its teammates had got newer ones directly.
They now saw the active team in an old epoch, and an old vote against it, and took over from a healthy team. Their lead was still unfit, so they lost the work again 220 ms later.

A heartbeat is now dropped if a later one of that location has come by another way. Comparing all of them would be simpler, but a step of the cluster's time would then silence a healthy team.
A member also says nothing between its pause and the poll that notices it. In three more runs with commits of 2 and 3 s, 24 pauses moved the work 24 times, and nothing was scanned or copied.
[Counting only fresh votes](#the-model) prevents these takeovers by itself too, but a teammate would still see no active team for a moment.
The unit tests had missed it because their paused members lost their messages, where a real one reads them late.

## Behind with the log
The rig, overloaded on purpose: `rig --cores 4 --phones 7000000 --history 100 --lose 2=s7 --matches 100 --kill 8=active-first --down 15 --halve 40=65 --seconds 75 --seed 9101`, on 16 cores.
A mirror that had not been level with its voter for 3 s called itself unfit, though it was applying entries all along. Two such members make a team degraded, and a degraded team yields to any sound one, **also an empty one.**
That team's cold load then put its own mirrors behind.

| option | outcome |
| --- | --- |
| Give up nothing to a cold team. | No. A team that has really lost two members can't carry the load. |
| Longer timeouts after each promotion | Not built. No timeout was involved, and a second real failure would be noticed later. |
| The member leaves only while a standby is warm. | Built first. Two that left together made their team degraded, which lost it the standby's role too. |
| **It works on, and asks for a handover.** | Only a warm standby grants that, and both teams stay whole. It does not ask within a minute of a takeover. |

Such a member is in the same state as any that has no leader: it vouches for no beat after its last commit. It leaves after 30 s, or if it has applied nothing for 3 s.

| one run each | before | after |
| --- | --- | --- |
| takeovers after the kill, the due one included | 7 | 1 |
| members that left for being behind | 25 times | never; three left when their voter had not answered for 3 s |
| seconds in which all shards were loading | from 43 to the end | none |
| planted alerts seen by the end | 1,021 | 2,853 |

Neither run kept any promise: the machine was too small, and its sites were half a minute behind. The second run had the first form of the change, which is the same while no standby is warm. It also had most of the other changes here, so the gain is not this one's alone.

## What made the standby cold
| cause | how we knew | change |
| --- | --- | --- |
| An active gateway stalls while no standby is warm. Its teammates lack what it had yet to relay, so a third of the sites have a hole, and over one in 16 meant a whole copy. | the simulated runs above | Holes of up to 20 s are repaired at any number of sites. |
| The feed dropped reports at an age of 30 s, sent or not. | In a cold start at the full size, a gateway whose host took 40% of its time relayed 20 kB a second where it needed 700. The standby stayed at second 3 until it was replaced, and none was warm for 84 s. That the age made the hole is inferred. | Only want of room drops what is unsent. |
| A standby with no new shard in a minute was replaced. But 18 of a member's 21 shards come side by side. | One was replaced at the full size while it got 6 MB a second. | A further piece than any before counts as headway. |
| A member's return threw its teammates' unfinished copies away. | [64 s in place of 27](staying-warm.md#at-the-full-size) | It ranks last until they have finished, and then copies from them. Naming begun shards in heartbeats would have needed a new format. Staying unfit would have kept its teammates on a distant voter. |
| Kept shards counted while a team had no role, but not once it was named. So during a cold load it was named and dropped six times a second. | the logs of the rig and of a small cluster | They count at once. |

## The model
With four changes of members, `tools/promotion.pml` had two spare takeovers. A location voted while it was two epochs behind, then learned that it was the standby, and took over as well.
A vote now counts only if its sender knows the latest epoch and choice of a standby. That costs a round trip, and only when a location is lost within one of the last change.
The model then has 13 million states and no error, and the script checks that case. It also finds an error if an old heartbeat may be taken for news.

## Results
These ran once each on 1a665bed8 and 32 idle cores, with `rig --phones 6000000 --lose 2=s7 --matches 20 --history 105 --history-speed 3 --down 15` and seeds 9211 to 9216. The faults of a run were about 30 s apart, and 45 s in the last.
No alert was late or wrong, no healthy site was named, no batch was refused, and no takeover followed another.

| R | faults | alerts | slowest, ms | pending list, ms | warm again after, s |
| --- | --- | --- | --- | --- | --- |
| 80 | `active-first` dies, `active-last` is paused, the location dies | 1,580 | 1,491 | 184 | 4.8, 5.7, 8.0 |
| 150 | `log-leader` dies, `standby` is paused, the location dies | 1,580 | 1,849 | 61 | 5.2, 4.0, 8.9 |
| 80 | `active-first` is paused, `active-last` dies, the location dies | 1,580 | 1,421 | 74 | 5.5, 4.8, 7.0 |
| 150 | `log-leader` is paused, `standby` dies, the location dies | 1,580 | 1,477 | 92 | 6.5, 5.0, 8.7 |
| 150 | the location dies | 500 | 1,529 | 144 | 7.5 |
| 80 | the location dies three times | 2,160 | 1,427 | 188 | 6.5, 6.5, 7.0 |

That is three fifths of [the earlier runs'](staying-warm.md#every-kind-of-failure) phones, so the two can't be compared. The other runs were worse:

| runs | outcome |
| --- | --- |
| six with 10 million phones on bd7ea3377, whose cores waited 400 to 2,700 s for their host. Three had the compiler's options below. | The sites were 15 to 105 s behind before the first fault. One run had 4 late alerts of 1,040. In the others 401 to 1,029 were late, and all sites were named. |
| two with 2.5 million phones at R = 150, on 16 cores of which other programs took 10 and 6 | The first began 29 s behind, and had 320 late alerts of 2,000. The second had none, and named one site before any fault. In both, the work moved only when a fault called for it. |
| one coordinator in each team, on cores that a test run shared | Five takeovers in a storm made 9 of 3,545 alerts late, and a site's cut just after a takeover 7 of 1,784, by up to 0.7 s. The first also named a healthy site before any fault. The takeovers took 0.6 to 0.8 s, which points to [slack](slack-after-a-stall.md). |

## What is left
- Two members that stand still together make their team degraded. With no warm standby, it then yields to a cold team. While they stand still, nobody can tell that from their deaths.
- A promoted team logs again the events that the log may lack, though the demoted team's survivors still send theirs. We did not measure what that adds to a slow log.
- At the full size, the third voter once called itself unfit half a second after the leader's death, as if it alone had lost the leader. We did not trace that.

## Wrong guesses
- **The copy delays the promoted team's alerts.** At the full size, with the lead dead at the peak, commits took 105 to 140 ms and pulls 110 to 125 while an owner gave 8 MB a second. Without a copy they take as long.
  When the promoted team had no core to spare, the pace fell to 0.15 MB a second by itself. The late alerts come in the two seconds before the copy begins. So we left it.
- **A promotion makes holes in the demoted team's reports.** In the simulator only the threefold ones did, even with commits of 3 s.
- **Keeping the compiler from speculating shortens a promotion.** At the full size, a promoted member threw compiled code away 409 times in its first second, against a few a second before.
  `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` forbids those guesses. In one rig run of each, with 2.5 million phones on 3 cores, the slowest alerts at a lead's and a location's death took 1,515 and 1,407 ms with it, and 1,377 and 1,514 without.
  The active team took a quarter more processor time before the faults. Three larger pairs ran on a starved host, and showed nothing. So the options are not set. They may yet help where a promotion finds no core to spare.
