# An investigation invented a match

A tester (a model) ran two long rules on one key. One counted `device IS NULL`, and was called a `match` on three payments that all had a device.

Only the other rule's archive still had them, without that column, and a dropped column looks like a missing value. A site now names the events of an answer that a lane's own archive lacks, and that lane's rules pass over them (`Findings.canTest`).
A short rule tests an old event only if none of its columns is missing. It costs a byte or two for each such event.

`KeyStandingTest.aColumnThatAnotherArchiveHasDroppedIsNotMissing` shows it.
