# Readers of an old alert delayed the readers of new ones

A tester (a model) found it.

**How it showed.** Forty clients read one alert whose rule of 900 tests had been replaced long ago. A long poll at that coordinator got new alerts after up to 5 s.

**Cause.** Each call parsed the stored version anew, on the one thread that serves all readers of the log.

**Fix.** The two calls about one alert find its rule on threads of their own, and the last eight parsed versions are kept (`StoredRules`). Beyond 1,024 waiting calls the answer is 429.
A page of a rule's history now holds only its own texts in memory, where it held those of all versions.

**Test.** `OldAlertTest`, `StoredRulesTest`, and `ShadowLogTest` for the pages.
