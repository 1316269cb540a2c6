# The kinds of lateness that the ordeal still finds

These are open. All were found by the ordeal. In each, the alert is right and comes once, but after its deadline. Each test is expected to fail, and fails for real if an alert is lost.

| seeds from | cause | test |
| --- | --- | --- |
| any | The delays of faults that overlap add up. | `LateAlertsTest.noAlertIsLateWhenFaultsStrikeTogether` |
| any | One key's held windows are worked off in turn. | `LateAlertsTest.aBusyKeysHeldWindowsComeWithinFiveSecondsOfTheReturn` |
| 40,000,000,000 | [A broken link](broken-links.md) is noticed later than a death, since others must first show that they get through. Alerts took up to 2.7 s. | `BrokenLinkTest.noAlertIsLateWhenAnActiveTeammateHasJustLostTheWideArea` |
| 200,000,000,000 | Long values fill a site's line. No verdict is given until that site has closed its beat, so matches elsewhere wait too. | `LateAlertsTest.aBurstOfLongValuesDelaysNoMatchElsewhere` |
| 200,000,000,000 | After a cut, a site's reports are read in order. A match waits for all the long values that were saved before it. | `LateAlertsTest.aMatchBehindABacklogOfLongValuesComesWithinFiveSecondsOfTheReturn` |
| 100,000,000,000 and 300,000,000,000 | These runs cut the work into tiny pieces, each of which takes a commit or a round trip. No real node has such limits. | `LateAlertsTest.coordinatorsThatWorkInTinyPiecesCatchUpWithinFiveSeconds` |
| 300,000,000,000 | [An allowance rises while snapshots load](allowance-that-rises-during-a-load.md#still-open). | `RisingAllowanceTest.soIsAKeyThatOnlyTheLastOwnerKnew` |

We sorted the late seeds by reading a sample, and did not trace each. The row on allowances shows that this can hide a real bug: its seed passed for one that is only slow.

Seed 200590000013 fails with a "false alert" that is none. An added column repeats a long label, so a step of a pattern outgrows its share of the evidence and loses its last columns, as designed.
The checker demands whole events, and `WideEvents` does not allow for that column.

## Seeds that hid bugs
| seed | cause | change |
| --- | --- | --- |
| 970000000634 | It passed for 915 ms of lateness, but the match had been held for 110 s without need. Two irrelevant events had come for a join, and were logged without the columns that their stream had gained since the shard began. | A lane's `Keying` follows its streams. |
| 970000000620 | The coordinators had only bare wall clocks. The one site in reach had better ones, but they differed by seconds, so neither side believed the other for 6 s. | Wall clocks within a minute of each other count by their median. |
| 40052000008 with `--apart` | Seven matches expired with no gap. A key is owed none in the first minute of its wait, and a turn while its ends were in the background began that minute anew. | Those ends count as waiting (`RescanGapTest`). |

In seed 1051000001 a match was held for 29 s amid five overlapping faults. We did not find out which event held it.

## Why the others stay
- The busy key's 1,800 windows cost 7.5 ms of counted work each, and no time goes to waiting. They need a cheaper evaluation.
- The long values are 280 kB and 800 kB of keys that can't be compressed, which is 2.3 s and 6.4 s of the line. A lifted ceiling names its key too, so capping the beat would save nothing. Statements would have to name keys by their hashes.
- The faults that strike together are four within 1.5 s, and each needs 400 ms to be noticed.
