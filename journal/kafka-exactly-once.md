# Once in from Kafka, and once out

Two replicated systems must agree on how far a copy has come, while either may fail over and the old
copier may still be running. In both directions we keep the position in the system that is written
to, and move it in the same atomic step as the write. Only the chosen designs were built; the others
were ruled out by reasoning, and have no numbers.

## In

*A consumer group, committed after saving,* repeats whatever was saved between the last commit and a
crash.

*Idempotency keys made from offsets* look like a free fix, since HTTP has them already. They fail
twice. A new leader cuts its batches at other offsets than the old one did, so the keys differ. And
keys are forgotten with their events, while an outage can last longer.

*A bookmark in the site's log* is what we chose. A batch says "partition p, from 120 to 170", and the
state machine saves it only if p stands at 120. Checkpoints carry the bookmarks, so they outlive
their batches and the trimming of the log. Nothing depends on who leads: a deposed leader's batch is
either the first from 120, and right, or it is refused. That only the leader reads is a matter of
thrift.

Dead letters are written at least once, [after the site has logged their refusal](dead-letter-that-was-saved.md). We considered a transaction
with "dead letters are done up to offset n", and dropped it: a record can be good at one try and too
old at the next.

## Out

Kafka's transactions give atomicity and fencing, which leaves where to keep the position. *In our own
log* it can't be atomic with the transaction. *In the topic's last record* it goes with the topic's
retention, and finding it means reading backwards past aborted records. We keep it *as a consumer
group's offset*, sent with the transaction. Brokers expire those too, so an idle connector renews it
every ten minutes; and it writes position 0 before its first record, so that a topic with records and
no position is always an error, on which it stops.

A webhook has no transactions, so it is at least once. Its position is a command in the coordinators'
log, written at most every 5 s because each entry crosses between locations.

## What was measured

`ConnectorsTest` runs a real broker (4.4.0, one node, three partitions a topic), one site and three
coordinators as processes. A round kills the site's leader and the alert log's leader, and then stops
their successors with SIGSTOP until others have taken over, and lets them go on. Both runs were on
two cores.

| | regular test | by hand |
| --- | --- | --- |
| rounds | 1 | 8, and 3 kills of the broker |
| time | 84 s | 273 s |
| events, each saved once | 20,270 | 171,240 |
| alerts: the reference's, each once in the topic | 201 | 1,432 |
| dead letters for bad records | 203 for 203 | 857 for 857 |
| posts accepted by the webhook | 222 | 1,768 |

The longer one is `-Dtest=ConnectorsTest -Dinsitu.rounds=8 -Dinsitu.rate=1000`. Its logs show the broker
fencing a deposed coordinator once.

The test passed at its first run, which says little until it is seen to fail. With the comparison of
bookmarks taken out, the regular test failed on the saved events.

An outage of hours is tested only on a simulated clock (`BookmarkTest`): a member rebuilt from the
trimmed log refuses the old batch. Brokers with replicas, TLS or SASL, and the expiry of the group's
offset, were not tried. Throughput was not measured.
