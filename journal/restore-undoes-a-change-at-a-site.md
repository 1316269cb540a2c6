# A restore undid a later change that only a site knew of

**Found by** a tester (a model). The coordinators went back to a copy, and a backup was restored before the site returned with a later version of the rule. The backup's version stayed for good.

**Cause.** The restored version was stamped with the time of the restore, so it won the merge with the site's catalog.

**Fix.** From feature level 13 the put carries the date of the user's change. Its stamp is that date, or just after the last change that this log has had, so a deletion which the restore undoes does not return from a site.
That also ends a second find: a restore that was interrupted while it put rules left them looking like a user's, so a newer backup's were `kept` out.

**Test.** `RestoredRulesTest`.
