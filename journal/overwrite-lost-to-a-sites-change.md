# `restore --overwrite` lost to a change that only a site had

A tester (a model) suspected it from the code.

**How it showed.** Two rules and two lists were changed after a backup. The coordinators went back to older copies while the site was paused, and `restore --overwrite` reported all four as `restored` or `present`. When the site returned, all four had their later form again.

**Cause.** The option only acted where the log knew of a later change. Otherwise the restore put a rule or a list under its old date, or not at all, and the site's change was later than that.

**Fix.** With `--overwrite`, every rule is put as by a user, even if the cluster has its text. So is every list, if the log has found a loss since the backup or has yet to hear a site.

**Cost.** After a loss, an equal list is uploaded anew. A newer backup then finds these rules and lists `kept`, unless it is restored with `--overwrite` too.

**Tests.** `RestoreAfterASlipTest.whatAnOverwritePutsIsAUsersChange` and `BackupTest`.
