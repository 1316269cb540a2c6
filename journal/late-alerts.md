# Open: alerts that are right, but late

They were found by the review of commit 6c9dd5b, by the promise check and by the ordeal.

[Held matches after a takeover](held-matches-after-a-takeover.md) have a file of their own. The figures are of 6c9dd5b. The tests are in `LateAlertsTest`, and are expected to fail.

| how it shows | cause | test |
| --- | --- | --- |
| Faults that strike together take up to 2.5 s. | Their delays add up. | `noAlertIsLateWhenFaultsStrikeTogether` |
| Hundreds of one key's held windows take over 5 s. | One thread works them off. | `aBusyKeysHeldWindows…` |
| A live match waits behind hundreds of late events of its key (`ordeal --apart --seed 1051500426`). | Windows are alerted in order, and each few need a round trip for their evidence. | None. |
| One fault in a storm at 50 sites took up to 2.9 s, and the loss of three sites 6.2 s. | It is not known. | None: it shows only on real machines. |
| Very many slow readers, or costly verdicts, delayed other alerts to 2.5 s on a busy machine. | It is not known. | None: it shows only on real processes. |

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

At 6c9dd5b the first two had taken 2.5 and 2.3 s, and the third had been on time. Whether the code or the machine's load makes the difference is not known, and no fix has been tried.
