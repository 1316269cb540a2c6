# A restored alert was never revised

The guide to backups admitted it. The log lists the alerts that leave a site out as it publishes them, and a restore passed that list by.

From feature level 12 on, a restore adds the last record of each such alert, if it is this cluster's and its window has not expired. Owners then read the list from its start, since those offsets lie behind them. They do that after loading a snapshot too, which costs one look at each unrevised alert.

A shadow's alerts still get no revisions, [by choice](shadows.md). Nor can an alert be revised for a removed site, whose events nobody has.

`RevisionTest.anAlertFromABackupIsRevised` fails without the fix.
