# A search of a wide stream's alerts was never answered

**Found by** a tester (a model). With 300 `NULL` columns and 500 alerts, `alerts --newest 1000` got no answer from any coordinator.

**Cause.** A search's page was limited by its stored bytes, where a missing value takes one. As JSON each value comes with its column's name, and an answer of over 32 MiB is dropped. An investigation's page had the same ratio.

**Fix.** All pages of records and of a site's events are written by `Json.writePage`, which ends them by their size as JSON. An investigation shows the events that were saved last, up to 8 MiB, and still judges the key by all that it fetched.

**Cost.** An investigation writes each event's JSON twice.

**Tests.** `SearchRoutesTest.aPageEndsByTheSizeOfItsJson…` and `FindingsTest`.
