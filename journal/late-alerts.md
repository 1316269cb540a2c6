# Open: alerts that are right, but late

[Held matches after a takeover](held-matches-after-a-takeover.md) have a file of their own. The figures are of 6c9dd5b. The tests are in `LateAlertsTest`, and are expected to fail.

| how it shows | cause | test |
| --- | --- | --- |
| Faults that strike together take up to 2.5 s. | Their delays add up. | `noAlertIsLateWhenFaultsStrikeTogether` |
| Hundreds of one key's held windows take over 5 s. | One thread works them off. | `aBusyKeysHeldWindows…` |
| One fault in a storm at 50 sites took up to 2.9 s, and the loss of three sites 6.2 s. | It is not known. | None: it shows only on real machines. |
| Very many slow readers, or costly verdicts, delayed other alerts to 2.5 s on a busy machine. | It is not known. | None: it shows only on real processes. |
