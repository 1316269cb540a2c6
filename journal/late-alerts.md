# Open: alerts that are right, but late

No fix has been tried yet for any of these. The figures are of 6c9dd5b. The tests are in `LateAlertsTest`, and are expected to fail.

| how it shows | cause | test |
| --- | --- | --- |
| Held matches come up to 10.6 s after their site returns, if there was a takeover meanwhile. | The site's replay is paced as bulk work. | `matchesThatWaitedForASite…` |
| After an outage of all coordinators in a storm, its matches come seconds to minutes late. | The same, and `BulkWindow` stays at its floor. | `theMatchesOfALongOutage…` |
| A rule that was put while a site was away lags at all sites when it returns. | A rule has one watermark for all sites. | `aSiteThatMissedANewRule…` |
| Faults that strike together take up to 2.5 s. | Their delays add up. | `noAlertIsLateWhenFaultsStrikeTogether` |
| Hundreds of one key's held windows take over 5 s. | One thread works them off. | `aBusyKeysHeldWindows…` |
| One fault in a storm at 50 sites took up to 2.9 s, and the loss of three sites 6.2 s. | It is not known. | None: it shows only on real machines. |
| Very many slow readers, or costly verdicts, delayed other alerts to 2.5 s on a busy machine. | It is not known. | None: it shows only on real processes. |

## They have got somewhat worse

The fixes since 6c9dd5b seem to have slowed the replay, and we have not found out why. Each pair below is one run of each version on real processes, side by side and with the same seed.

| | 6c9dd5b | with the fixes |
| --- | --- | --- |
| takeovers in a storm, and then a site's return | 29 late alerts, by up to 7.1 s | 50, by up to 7.6 s |
| two cuts and three takeovers under the `central` plan | 7, by up to 1.0 s | 16, by up to 1.8 s |

On a busier machine, single runs with the fixes were up to 10.3 s and 13.5 s late. In the simulator, `LoadedTakeoverTest` went from 5.5 s to 8.1 s with [the fixes of the clocks](strict-checks.md).
