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
