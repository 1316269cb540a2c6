# An unused offset gave another key's alert

**Found by** a tester (a model). After a restore, `GET /v1/alerts/0` answered with the alert of offset 1.

**Cause.** The route read one record from the offset on, which passes over unused offsets.

**Fix.** It compares the offset that it got, and answers 404. So does `/rise`.

**Test.** `UnusedOffsetTest`.
