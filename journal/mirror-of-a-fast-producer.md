# A mirror was saved twice if its producer's clock was fast, or it was filled late

## How it showed

A tester (a model) found it on real processes. With timestamps five minutes ahead, all records of a whole mirror were saved again. The late mirror was an expected failure in `KafkaSourceTest`.

## Cause

A timestamp from the future never counted in a `ReadTrail`, so nothing before the last record was proven or doubted. And a source looked for a mirror only when it started.

## Fix

Such timestamps count while no others come. The records before the first mark also count as read if its running checksum fits. To trust its age instead passed over a standby's own records, as a tester (a model) showed.
The same tester saw one stray timestamp make dead letters of all new records, so it now casts no doubt on those that a right clock stamps after the switch.
A source that has found no mark of the earlier topic watches for them, and searches again when one comes. It does so for as long as that topic's records could be saved, even if it has saved newer ones here, as a tester (a model) showed to be needed.
It keeps the marks of those newer ones, or a return to the first Kafka would save them again.
A record that precedes the first mark and is stamped later than it is never passed over, since the newest timestamp may be a stray one.

A mirror that changes partitions or times stays unknown. Only a fingerprint of every record could tell it, and that would take equal records of two topics for one.

## Test

`TrailSearchTest.aWholeMirrorIsKnownThoughSomeOrAllProducersHaveFastClocks`, `aStandbysOwnRecordIsNotPassedOver…` and `KafkaSourceTest.aMirrorThatIsFilled…`. `TrailSearchTest.aMirrorThatStampsItsRecordsAnewIsKnown` is expected to fail.
