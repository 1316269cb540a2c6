# A record whose time was nested, or over a week old, was dated now

**Found by** a tester (a model). Payments that were 20 minutes or 10 days apart fell into one minute, and raised false alerts.

**Cause.** Only top-level fields were looked at, and only as JSON, in which a typed timestamp is just a number.

**Fix.** The reader of Avro and Protobuf hands over which numbers are timestamps (`RecordJson`), and the search for a time goes to any depth. The same knowledge keeps `timeUnit` off a typed `time`, which had been scaled twice. We did not write timestamps as ISO texts, since they also fill `INT` columns, and would meet a source's `timeFormat`.

**Cost.** A record without `time` has its nested left-out fields parsed a second time. One with a nested date needs a `rename`, as the changelog says.

**Test.** `TypedRecordsTest.aRecordsOwnTimeIsNeverReplacedByNowHoweverOldOrDeep` and `aTimestampHasItsOwnUnit`.
