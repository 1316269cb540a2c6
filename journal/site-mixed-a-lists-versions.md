# A site gave a list's old entries as its new version

**Found by** a tester (a model). It happened while the list changed.

**Cause.** The versions and the entries were two reads.

**Fix.** They are one.

**Test.** `SiteListRoutesTest`.
