# Connectors of the whole cluster

A connector was a setting in each node's file. To add a webhook or change its token, an operator edited and restarted every coordinator, and a node that lacked the setting stopped the connector whenever it led.
A webhook also posted one record at a time, so a receiver that takes 100 ms got ten alerts a second, and one slow call held up all.

## Where the settings lie

| option | why, or why not |
| --- | --- |
| in the catalog | It reaches the sites by itself and comes back after a loss. But every site would get every other site's passwords, and each change would go to all sites. |
| like tokens, as signed facts that all nodes exchange | The same: all nodes would hold all secrets. |
| rows of the coordinators' log, which members ask for now and then | A cluster without connectors would pay for the questions. |
| **rows of that log, which gateways send when they change** | Chosen. A member asks once after each start, and nothing else is sent while nothing changes. |

Each member keeps its site's rows in a file, since any of them may have to lead during a cut. After a loss of the log, gateways ask all members, and take those rows back.
Webhooks have no such second home. A backup could hold them, but whoever may download a backup would then be shown the secrets. So it has their names, and the restore says which are missing.

## Taking files over

One function merges rows, in the log and at every node: a client's word outdoes a file's, the later of two clients' holds, and of two files that of the node which started later.
A node runs the merge of the log's rows and its own file. Below level 15 the log has none, so that is the old behaviour, with no second path.

"Only the first file counts" was simpler, but the documented way to change a token was to edit the files and restart, and that would have stopped working in silence.
One thing does change: taking a connector out of the files no longer stops it. A deletion keeps its row, or the next restart would bring the connector back.

Kafka's client can put a local file's contents into what it sends to a broker. That was harmless while only a node's own file could say so. An administrator's token would now have read any node's key, so such properties work only where the node's own file has them.

## Keys side by side

| option | why, or why not |
| --- | --- |
| sixteen of the old webhooks, each with a share of the keys | Sixteen positions to note and to migrate, sixteen times the repeats after a failover, and a slow key still holds up its share. |
| a position with holes | A successor would have to know each hole's key to keep the order. |
| **one position, and posts ahead of it** | Chosen. The old loop still takes the answers in the log's order, so setting aside, 409s and the notes are as they were. |

The window ahead is the 64 records that a failover could already repeat. That is also the limit: a key that never gets an answer stops the others after 64 records, and the rate can't exceed 64 for each round trip of the log.
It starts with four calls at once and halves on a failure or a slow answer, since a receiver with one thread would otherwise queue sixteen calls past their timeout.

One thing had to change in the old loop. It took the first accepted record after a failover as proof that no later one was a repeat. A predecessor may now have posted later ones and not that one.

## A generated client

The file passed our own test against the routes, and still no client worked. OpenAPI Generator's Python client needed a schema on each body, ids, and no schema named `List`.
Even then it could not post events: a generated client sends a JSON array, and a site took only lines. We had called an array unnecessary. Only running the client showed that.

## Avro and Protobuf

Each value is turned into the JSON that a producer could have sent, so that one decoder decides what an event is, and renames, times and dead letters need no second version.

- Avro's own reader allocates whatever length a value announces, so five bytes could stop every member of a site in turn. We walk the schema over the library's decoder instead, and limit the JSON to 1 MB.
- Registries give a Protobuf schema as text. Some also give a descriptor on request, but not all. So Wire parses the text, and protobuf-java reads the messages.
- Protobuf's usual JSON leaves out a 0 and an empty text, and writes a 64-bit number in quotes. A call of no duration would have been a dead letter.
- A registry's failure must never make dead letters, and a wrong path gives 404 for every schema. So only its own code for "no such schema" counts, and only after 3 s.

The tests use a real broker and the formats' own writers. The registry in them is a stand-in, and no real one has been tried.
