# A restore showed entries without their expiries

A tester (a model) found it on real processes.

**How it showed.** In three forms. Numbers that alerted during a restore were barred for good. After an interrupted restore, the second left 7,500 of 8,000 temporary bars lasting. A lasting bar came back with the expiry of an alert from before the restore.

**Cause.** A restore uploaded the entries, and then gave an expiry to each that nothing had touched since. An alert in between found a lasting entry, and one before hid the backup's.

**Fix.** From level 16 the upload has the expiries and reasons, and alerts are judged on top of it. A recovery from the sites does the same. [One order](one-order-of-a-lists-changes.md) has the design and its cost.

**Test.** `OneOrderTest`, and `ListExpiriesTest.noSiteUsesTheEntries…`. `RestoredListsTest` now runs at level 15, which still takes two steps.
