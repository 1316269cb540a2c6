# A stream could be too wide for the alert log

**Found by** a tester (a model). A stream of over 4,096 columns was accepted. The coordinators then could not read the entries that held its events, and skipped them.

**Cause.** Only the reader of those entries knew the limit.

**Fix.** `Schema` has the limit. A rules file or a `PUT` with over 3,896 columns is refused, which leaves room for the 200 hidden columns of list tests. A stored stream is read as before.

**Tests.** `FoundingScriptTest` and `WideStreamTest`.
