# The independent check of 0.8.0

A model that wrote none of the product recorded what clients send and get on real processes under faults, and held that against [the promises](list-of-promises.md).
[Earlier checks](promises.md) used the same scripts. Each run had eight virtual cores, most often shared with other clusters, and at times the host took 40% of them. So these runs judge answers well, and times badly.

**No run lost an event, or missed, falsified or doubled an alert.** One wrote needless gaps, and most had late alerts.

## Overlapping faults

Delays are counted from when an alert was due.

| run | build | cores | alerts | what was broken |
| --- | --- | --- | --- | --- |
| lists, `SETTLE`, shadows and cases | e09a2ea1f | shared with four clusters | 3,159 | **39 gaps from the beginning of time,** in a cluster three minutes old. Alerts took up to 285 s, and a node was not ready for 90 s. |
| the same seed, after 9ac7360f5 had mended a cause of those | aabf8bb8f | 61% busy | 3,648 | Nothing, through 35 faults. Keys no longer waited for a minute, so this does not prove the fix. |
| each voter dies in turn in a storm, two with their disks | bd7ea3377 | nearly alone | 2,602 | nothing |
| 16 stalls and cuts of 0.3 to 2.5 s at the active team | bd7ea3377 | shared with three clusters | 4,204 | 2,508 hits were late, by up to 61 s, and healthy sites were named. |
| the same seed | 1c7338c13 | nearly alone | 3,723 | 86 were late, by up to 1.7 s, all in the first two stalls. |
| sites return around warm and cold takeovers | bd7ea3377 | starved | 10,722 | 3,867 were late, by up to 198 s. Healthy sites were named, and two nodes took over 90 s to be ready. Events that came 58 minutes late ended in gaps. |
| both restores of all coordinators | 1c7338c13 | shared | 3,295 | nothing |
| takeovers in a cut, in a storm and before a cut; a second cut; old and empty disks; late events; random faults | 1c7338c13 | shared | 16,497 | 63 were late, by up to 1.8 s. In four runs a standard rule said `lagging`. |
| all coordinators, a whole site, and everything killed | 1c7338c13 | shared with the CI | 6,577 | 2,867 were late, by up to 40 s. A lost site was named 0.2 s late, and there was no pending list for 61 s. |
| a trickle of bars and removals, with lookups | e09a2ea1f, 1c7338c13 | shared | 2,401 bars | Each of 14,584 lookups and 6,292 tested events agreed with the version that it named. On the first build, one lookup was stale after 2.7 s. |

The crowded runs on bd7ea3377 showed that a local cluster's coordinators ran their threads ahead of the sites and the client. 408430d4f ended that. We did not measure its share of the delays.

## The final code

These ran at 5383e780d with new seeds, each alone on eight cores, beside two other clusters.

| run | alerts | what was broken |
| --- | --- | --- |
| lists, `SETTLE`, shadows and cases, under 33 faults | 5,393 | Nothing that it checks. Away from faults the slowest alert took 0.9 s. Near them, where it sets no limit, it took 41 s. |
| all coordinators, a whole site, and everything killed | 3,547 | No alert was late. There was no pending list for 27 s around the restart of everything. |
| changes of rules in a storm, through cuts and takeovers | 2,580 | 14 were late, by up to 1.9 s. There was no pending list for 13 s, and standard rules said `lagging` at the start. |
| sites' leaders fail together with a coordinator, at 150 ms | 1,822 | 2 were late, by up to 0.08 s. |
| takeovers during a cut; a second cut under `central` | 3,014 | nothing |
| single faults in turn | 2,479 records | Nothing, and the slowest took 1.7 s. It counts as failed, since its 240 s of traffic ended during fault 19 of 24. |

The trickle of bars, six cases of late and repeated records, actions and tables, and upgrades at once from 0.7.0 and e09a2ea1f shared their cores. All held.

## Other checks

| check | result |
| --- | --- |
| Upgrades at once from 0.1.0 and 0.7.0 to e09a2ea1f, and to 1c7338c13 from e09a2ea1f at once and from 0.7.0 in turn | All data was whole. |
| 38 cases of users' files and requests, on e09a2ea1f | 36 held. A time in seconds was refused with no hint, which e91babf9a mends. A new leader of the log forgets a webhook's `Retry-After`. |
| 93 of 138 reproducers of earlier bugs, on three builds | 82 held. Nine could not be set up. Two of those expect a team to stay active when it gains a member, and held once they waited for its next turn. One gave up on costly revisions after 20 s, and a copy that waited got them all. One allows a webhook 15 repeats and saw 31, where the manual now says 64. |
| Two of 19 hostile clients, on shared cores | An edited blocklist held. Under the coordinators' deaths in turn every alert was on time, but the flood before them waited 3.1 s to be saved, which fails that check. Nearly alone on its cores it waited 4.4 s. That is not traced. |

## Tests and checkers that changed

They were read, and none was run against a broken product.

| change | finding |
| --- | --- |
| `History.readBackAt`, `SavedCheck` | Stricter. A run of over an hour had no read-back at all, and a shorter one gains no excuse. |
| `TruthCheck` | Stricter: a late stream's exhibit must be whole. |
| `CommittedRules` | As strict. Without its fence, the replay refused alerts that the real log had taken. |
| `PendingInAStormTest` | The same assertion. With a standby it now tests only cold takeovers. |
| `RelayFeedTest` | As strict. The flood grew because the buffer holds more, and the old flood must now come whole. |
| `SlowSiteTest` | Stricter: the same three delays and the same limit, and they must pass. |
| `GapTracker.onReports` | Right. It dates an empty stretch as the site does, and by the least lateness of all rules, so it can't hide a gap. |
| `ActionCheck` | **Weaker than the promise.** It accepts a `removed` for a window that ends before the last two puts of a list, or before the last if an earlier one dropped the entry. The product does that too, and an expected failure in `ActionsTest` shows one case. |
| The rig's `CallFeed` | **A workload that was changed after it failed.** Its history no longer makes [sites withdraw a small allowance](keys-that-are-seldom-seen.md#what-failed-and-what-we-did-not-build), so no run shows that delay. |
| `PromotionTest`'s standby that never gets warm | It starves three members instead of one, since teammates now keep a newcomer's shards. The assertion is the same. |

## Afterwards
The authors ran the coordinators' deaths in turn once on each build, side by side with ten cores each and one new seed. The final code held. On e09a2ea1f one alert of 283 was 77 ms late. Neither flood waited too long, so that wait stays untraced.
