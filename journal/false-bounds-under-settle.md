# An investigation gave false bounds under `SETTLE`

A tester (a model) found it.

**How it showed.** A rule wanted at most two calls. A number had four, three of them at a site that was cut off. The console said "≥ 100.0%" and "COUNT(*) ≤ 1", and `insitu events` said ">= 1.0000". The true probability was 0.

**Cause.** Every incomplete result was shown as a bound, and a total's sign was taken from its comparison. Under `SETTLE`, missing events can lower a probability, and they raise a count whatever it is compared with.

**Fix.** An incomplete probability or total is shown as "so far", which is true of every rule. That holds for the pending list too. Only the count of events keeps its sign.

**Test.** `ConsoleMishapsTest.aPartOfAWindowIsNotShownAsABoundOfTheWhole`.
