# Kafka events went unseen while all looked well

## How it showed

Three trials on a real broker, each with a green `status`:

- A producer added one field. Every record became a dead letter, with no log line and no metric.
- A record in a new partition was read 212 s late.
- Records waited behind a dead producer's open transaction while the lag read 0.

## Causes and fixes

| cause | fix | what we rejected |
| --- | --- | --- |
| A record was held to the rules of HTTP. But a topic has other readers, and its producer gets no 400. | An extra field is left out, unless it is one slip away from a column that the event lacks. A member first makes sure that it has the site's latest catalog, once for each name. | Ignoring every unknown field: `contry` would give all events the default. |
| Nothing counted dead letters. | A counter, and a warning in `status` for ten minutes. Records that Kafka or retention deleted unread show there too. | The reason in the log: it quotes values, and our logs hold no keys. |
| The source looked for new partitions every 5 s, but in metadata that the client refreshes every five minutes. | The metadata is refreshed every 5 s. | |
| A consumer of committed records measures its lag against the first open transaction. | The lag is measured against the partition's true end. | Time since the reader was last at that end: with overlapping transactions it never is. So `PartitionLag` keeps the end of each second. |

`KafkaBacklogTest` has a case for each on a real broker, and `ConnectorRunnerTest` one for the status.
