# A restore gave a lasting list entry its old expiry

**Found by** a tester (a model). An entry was made lasting after the backup. A restore gave it its expiry back, and a match was then missed.

**Cause.** Lists were compared by their entries' texts alone. This one counted as the same, so the backup's reasons and expiries were added, as for an interrupted restore.

**Fix.** The comparison covers reasons and expiries (`ListDigest`). An interrupted restore is known by the date that it gave the list.

**Cost.** None was measured.

**Test.** `RestoreAfterASlipTest`.
