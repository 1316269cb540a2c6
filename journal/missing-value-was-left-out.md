# A site left missing values out of its events

**Found by** a tester (a model). The manual gives them as `null`, which tells them from columns that were added later.

**Cause.** A saved batch does not note which columns may be missing, so they were taken for required ones that had not been kept.

**Fix.** A site's events are whole, so its route takes every column for one that may be missing.

**Test.** `EventRoutesTest`.
