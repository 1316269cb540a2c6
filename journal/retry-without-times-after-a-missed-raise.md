# A retry without times was saved again after a missed raise

**Found by** `OldIdsTest`, while [the missed raise](missed-raise-of-a-lateness.md) was being fixed.

**How it showed.** A site was cut off, and its stream's lateness was raised to six hours. After three hours it saved a batch again whose key it had forgotten. A row with a time is refused as too old then, but one without looks new.

**Cause.** The site forgot ids and keys by the lateness that it knew, although it knew that it might have missed a change.

| option | why not, or why |
| --- | --- |
| Keep all keys for two days | Every cluster would pay for it all the time. |
| Keep all ids during a cut | At 5,000 rows a second that is 860 million ids in two days. The age of a row with a time already shows that it may be a repeat. |
| **During a cut, keep the keys and the ids of rows without times** | Chosen. |

**Fix.** The site's log has the instant of the last confirmation of its catalog. Once that is nearly an hour old, every stream gets the `OldIds` of a late one, and they keep what was saved since, for up to two days (`IdTerm.doubtedFromMs`). A stream that has been late keeps all its ids that long.
A repeat of such a row or batch is recognised during the cut too. Another body under the same key, or other values under the same id, are still taken after the lateness that the site knows. The next confirmation ends the doubt, and frees the room.
A site that is short of memory logs no confirmations, and so counts as in doubt. This changes how a beat is applied, so it needs level 17.

**Cost.** Nothing while a site is in touch. From the second hour of a cut on, each such key or id takes a row in the archives' store, as those of [a late stream](../docs/sizing.md#late-records) do. That was not timed apart.

**Tests.** `OldIdsTest`, with single cases and seeded raises. The case that was expected to fail now upgrades its site and confirms its catalog first, as a real gateway does. Its site had been at level 8.
