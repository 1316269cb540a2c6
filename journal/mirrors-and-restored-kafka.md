# A mirror was saved twice, and a restored Kafka stopped its source

## How it showed

Both were known limits. So were two more: records were passed over if a broker could not say where an epoch had ended, and saved twice if they came back after eight further epochs.

## Cause

A source knew its place only by a topic's id, epochs and offsets. A mirror has others, and a restore uses them again.

## Fix

Each move of a bookmark also notes fingerprints of up to five records, with a running checksum (`ReadTrail`). Where offsets can't tell, `TrailSearch` looks for them. The running checksum keeps it from passing over a mirror's own records between two of them.
A record that it can't place, and that is no newer than all that was read, is a dead letter. A source that starts also reads its last record again, since a restored Kafka may lead in the very epoch that was read.

An earlier leader epoch may also be a deposed leader's, so it counts as a restore only beside a newer record.

## Cost

Up to 120 bytes in each batch from Kafka, and a checksum of each record. The time was not measured. A search reads up to two hours of a partition before the source goes on. A mirror that lags by over a minute can turn that much into dead letters.

## Test

`TrailSearchTest` tries 3,000 random mirrors. `KafkaSourceTest.aMirrorIsRead…`, `whatALaggingMirror…` and `aKafkaThatIsRestored…` use real brokers.
