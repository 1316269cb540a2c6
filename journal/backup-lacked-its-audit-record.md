# A backup could lack its own audit record

**Found by** `BackupTest`. It failed once, by a race.

**Cause.** The log's leader can confirm a follower's record before that follower has applied it. The follower then froze its store too early. Earlier changes were not affected, since a barrier comes before the record.

**Fix.** A second barrier comes between the record and the freeze.

**Cost.** One round trip for each backup.

**Test.** `RestoreAfterASlipTest` takes thirty backups, at each coordinator in turn.
