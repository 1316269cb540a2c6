# Open: alerts that are right, but late

They were found by the review of commit 6c9dd5b, by the promise check and by the ordeal.

[Held matches after a takeover](held-matches-after-a-takeover.md) have a file of their own. The figures are of 6c9dd5b. The tests are in `LateAlertsTest`, and are expected to fail.

| how it shows | cause | test |
| --- | --- | --- |
| Faults that strike together take up to 2.5 s. | Their delays add up. | `noAlertIsLateWhenFaultsStrikeTogether` |
| Hundreds of one key's held windows take over 5 s. | One thread works them off. | `aBusyKeysHeldWindows…` |
| A live match waits behind hundreds of late events of its key (`ordeal --apart --seed 1051500426`). | Windows are alerted in order, and each few need a round trip for their evidence. | That seed is on time now. [See what was mended.](needless-holds.md#a-round-trip-for-each-alert) |
| One fault in a storm at 50 sites took up to 2.9 s, and the loss of three sites 6.2 s. | It is not known. | None: it shows only on real machines. |
| Very many slow readers, or costly verdicts, delayed other alerts to 2.5 s on a busy machine. | Two causes [are fixed](#beside-other-clients). What is left looks like a lack of processor time. | None: it shows only on real processes. |

## What was tried for the busy key

In the seed of that test, each alert costs about 7 ms by the simulator's measure. Over half of that goes to choosing a pattern's evidence. A shorter search for evidence helped that seed a little and made seed 1009070714
three seconds later. Trying the next window before searching the rest changed nothing. We kept neither.
In seed 1009070714 nearly all the work goes to comparing the steps of a pattern, which grows with the square of the events that an evaluation reads.
A key whose hits are worked off in this way [is listed as evaluating](slow-key-is-not-listed.md) meanwhile.

## Beside other clients

An independent tester ran three harmful loads at 174e28c6, once each, with all nodes on eight cores of a busy machine. Every alert came, no node died, and there was no takeover.

| load | other alerts that were late | the slowest |
| --- | --- | --- |
| slow readers | 3 of 75 | 2,885 ms |
| costly verdicts | 10 of 108 | 3,551 ms |
| a flood of alerts | 4 of 160 | 2,668 ms |

At 6c9dd5b the first two had taken 2.5 and 2.3 s, and the third had been on time.

We traced all three on four cores, and fixed three causes: [the pulls of large keys](pulls-of-large-keys.md), [the shards' late turns](late-turns-grow.md), and [a busy leader's handover](busy-leader-hands-over.md).
Each figure is the slowest other alert of one run, on a busy machine.

| load, on four cores | before | after | the cluster was |
| --- | --- | --- | --- |
| a flood of alerts | over 30 s | 6.1 s | just started |
| costly verdicts | 5.2 s | 3.2 s | warm |
| slow readers | 6.9 s | 5.1 s | warm |

In what is left, all four cores were busy, and a site's tasks took three to six times as long as the processor time that they used. The slow readers' load includes a flood of 21,000 matches, and the delay begins with that.
The coordinators' warm-up took about 13 s of a core each, and competes with any load in a cluster's first seconds. We have not run these loads on eight cores since.
In two runs the active coordinator's whole process stood still for about 0.4 s, most likely in a starved garbage collection, and was replaced. Nothing tells that from a death in time.

## Pacing a flood's pulls

The late alerts of both failing loads lie at the start of the flood, when each site has just taken one batch of 3,000 matches. We guessed that an ordinary key's pull waits behind the flood's in the site's `LineScheduler`.
A trace of those keys showed otherwise: their pulls were released at once, and the *answers* then took seconds. An alert passes through the ordered reports twice. The first time it is behind 27,000 pushes,
and the second time behind the answers for 9,000 keys, from three sites and for up to two rules.

So the pulls of keys that came from one site in a long report now go through the `PullPacer`, as overdue work's do. A shard that is loading is left as it was.

Each cell has three runs, alternating, of the slow readers and then the flood: the slowest other alert in seconds, and then all late ones of both loads. Each cluster had eight cores of one machine, beside three others.

| the cluster | ac6b6aa0 | paced (51ea9b05) |
| --- | --- | --- |
| just started | 4.9, 5.0, 4.1; 3.7, 7.4, 3.8; 74 late | 3.9, 3.1, 3.5; 3.3, 3.1, 3.0; 35 late |
| with 512 MB of each heap taken at the start | 10.7, 4.3, 3.1; 3.8, 3.1, 3.4; 58 late | 2.9, 2.1, 2.9; 3.4, 2.8, 2.5; 25 late |
| 8 s older, so that the warm-ups were over | 5.1, 2.8, 2.0; 2.8, 2.3, 2.9; 22 late | 2.8, 2.6, 2.7; 2.5, 2.3, 2.0; 10 late |

Nodes that share so few cores have only the quick compiler, so their warm-up now has 8 beats in place of 22. We did not take the heaps, which would cost a local cluster 6 GB.
With both changes, on the busy development machine, three alerts of each load were late, by up to 0.43 and 0.31 s. What is left is the first pass: a batch is saved whole, and nothing can pass its pushes.

At 0.6.0 each load ran once more, on eight cores of a machine whose others were overloaded. The slowest other alert took 2.4 s beside 168,000 matches, 2.5 s beside 60 costly keys, and 4.9 s beside 21,000 matches and 6,300 readers. We did not trace these.

## What was tried for faults that strike together

We ran ten of the simulator's test classes with a beat of 250 ms. `noAlertIsLateWhenFaultsStrikeTogether` then passed, and no test that had passed failed.
With round trips of 80 ms, the worst of 85 timings of a frozen site leader and a frozen coordinator fell from 1,942 to 1,702 ms.

We did not keep it. It doubles the reports of an idle site. The limits that tell overload are counted in beats, so all would halve, and we had not tested that on real processes.
Both logs hold numbers of beats, so it is also a new data format. A longer chain of faults would still pass 2 s.
