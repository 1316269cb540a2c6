# `insitu events` left out archived events

**Found by** a tester (a model).

**How it showed.** A rule of a day on one stream and a short rule on two had the same key. The command listed one of the two calls that the day's alert had counted.

**Cause.** It asked for the events of the widest set of streams, and for the narrower sets only for their rules. A site searches the archives of just the set that it is asked for.

**Fix.** It fetches all sets, and merges their events by site and number. `--limit` and `--csv` go by the merged list.

**Cost.** The pages of the narrower sets after the first.

**Test.** `KeyOfSeveralStreamsTest`. Its made-up events now have the site and number that real ones have.
