# A match under LOWER had no alerts

**Found by** a tester (a model). Investigate, Search and Cases found nothing for `Ana@Example.com`.

**Cause.** Filters without a rule took a plain text as written.

**Fix.** They apply `LOWER`, though they still cut nothing. An investigation also gives the key as alerts spell it.

**Cost.** One more search for such a key.

**Test.** In `ConsoleMishapsTest`, `aComputedKeyLeadsToItsAlertAndCase`.
