# Restored alerts had another version's severity

It was a documented limit.

**How it showed.** In a cluster whose version 1 had another text, a backup's alerts got that text's severity. The history lacked the backup's text, and the next backup lost it.

**Cause.** A number had room for one other text, which only an alert's own page read. Numbering the backup's versions anew would change their alerts' ids.

**Fix.** From level 12 a number keeps all such texts with their dates, and backups carry them on. A restored alert belongs to the one that was in force at its end (`RestoredVersions`). If two clusters ran side by side, that is taken to be the one that ended first.
A moved alert still sorts as newer than it is: searches go by offset, and the offsets before it are used.

**Test.** `RestoredHistoriesTest` draws changes of rules and new columns, and compares each alert's text, severity and evidence.
