# A feature level, so that a change of format needs no empty disks

## The problem

Data formats 2 to 8 each refused the one before, so every change meant a full stop and empty disks. The code for a rolling upgrade looked
finished, but three things showed that it was not.

- A link agreed on a version, which never reached its codecs. The only test flipped every bit of a message in a made-up release.
- `CommandCodec` failed alike on garbage and on a kind that it did not know, and the state machine skipped both. One forgotten version would have made replicas differ in silence.
- Nothing said when a node may begin to write a new form. `insitu_log_format` rose by itself, and nothing read it.

## Where the level lives

| option | for | against |
| --- | --- | --- |
| Each log negotiates its own, as `insitu_log_format` did | It needs no operator. | It rises with the last restart, which is just when one may want to go back. Mirrors have no say. A site and the coordinators can disagree. |
| A row of the alert log, and a message of its own to the sites | It is the plain copy of Kafka's `metadata.version`. | It needs its own message, site entry, checkpoint field and way back after a restore. It can also arrive after a catalog that depends on it. |
| **A field of the catalog** | The catalog is already sent, signed, logged, checkpointed and taken back from the sites. Level and content can't pass each other. | The catalog's stored form had no room for a field. |

Only the third was built. A catalog of level 9 begins with a version of -1, and its extras in protobuf follow. At level 8 the bytes are those of 0.1.0, which matters because they are signed and checksummed.
The level is also the data format's number, so that operators learn one number and not two.

Links do not wait for the level. They hold nothing, so two new nodes use format 17 at once and either can still go back. That is how `insitu upgrade` learns the builds before the raise.

## What a new cluster starts at

The founding vote names the voter's newest level. But a log is also founded when all coordinators have lost their disks, and that can happen halfway through an upgrade.
So a log that has only had rules files takes the level of the first site's catalog, even if that is lower.

The first design also made a raised node refuse links of format 16, which gives an old node a clear error. It was dropped for this case: the emptied log would have refused the very sites
that could tell it the level. A message that an old link can't carry is now left out, with one warning.

Founding at level 8 and raising by itself was rejected too. A new cluster with one dead machine would have stayed at 8, and a rules file could not have used lists.
The price is that a voter of 0.1.0 stops if a new build votes on the founding of their log.

## Stopping and skipping

To stop at every entry that fails to decode is the safest rule for equal replicas. But one bad entry would then stop all coordinators at every replay, for good.
So a node stops at what a later build could mean: an unknown level, kind or envelope, or bytes after the last command. It still skips an entry that is cut short, which no build can read.

Unknown protobuf fields are kept and ignored. To stop at them too would make each new field a new format.

Kinds are listed in one `oneof` for each envelope. Extensions or `Any` would spare features that shared line, but need a registry at run time, and lose the generated `switch`.

## The state machine

`AlertLogStateMachine` had 902 lines, and two long chains of branches. It now routes each command to one of ten handlers. The handlers called each other in circles at first: a gap needs the
rules, and a change of rules writes gaps. Three small classes that only hold state (`CatalogState`, `SiteTable`, `SettledBeats`) broke those.

## How it is checked

In a mixed cluster both builds apply one log, so they must make the same rows. The tests and simulations of 0.1.0 were run with a state machine that wrote down every entry.
Both builds then replayed those 1,549 logs, and their rows were compared at 74,872 points, table by table. They differed in 2 logs, both from the test that had pinned the skipping of an unknown kind.
355 of the logs, with 25 kinds of command, are kept for `ReleasedEntriesTest`. `LinkFormatsTest` keeps 15 connections with 34 kinds of message in the same way.

The golden folders took three tricks, since a node is built to distrust exactly what a golden folder is.

- It notices a copied disk by a file's change time. The test writes that mark anew.
- Its events expire. The test starts the nodes with their clocks set back to when the folder was packed.
- Coordinators rebuild their rows from the log unless they have a snapshot, which comes after 16 MB. A rule with 60,000 spaces is put until there is one, and that packs to under 400 kB in all.

A site is cut off when the folder is packed. So the test also shows that the stored pending window gets its alert, and the stored alert its revision.

## The rolling upgrade under load

`tools/test-rolling-upgrade` ran with its 12 nodes and the bench on 3 cores, on a machine whose load was twice its cores. No run lost or doubled an event or an alert, or raised a false one.
Of three whole runs, the last kept every promise, with a slowest alert of 1,670 ms. One coordinator took 24 s to be ready in it, where others took 2 to 9, and the cause is not known.
The first two each had one alert of about 1,100 that was late, at 2,236 and 2,235 ms. In the run whose logs were kept, it came when a site's leader was stopped 0.2 s after a coordinator had
restarted, so that two starting JVMs shared the cores with an election. Both the site and the active coordinator still ran 0.1.0.

To see whether the upgrade is to blame, those first four restarts were run by themselves:

| restarts | slowest alert in two runs |
| --- | --- |
| from 0.1.0 to 0.1.0 | 1,412 and 1,942 ms |
| from 0.1.0 to this build | 1,758 and 1,468 ms |

That shows no difference, but is too little to clear the upgrade. Nothing was fixed between the runs, so the last one proves little. The test has yet to run on cores of its own.

## Wrong guesses

- That a new field in an answer breaks nobody. A receipt gained one, and a batch that was repeated after the upgrade then got another answer than before it. What is added to a receipt is now a header.
- That the link's format could guard new fields of alerts. The voters' connections code log entries with the same models, and send before they have agreed on anything. Those models must follow the entry and not the link.
- That a further RocksDB table is harmless until it is used. It is created at the start, and 0.1.0 can't open a store that has it.
- That -1 is no catalog's version. No real one has it, but the codec's property test drew it. The codec now writes the marker for that version too.
- That the silence of a node of 0.1.0 about its build could be told from an answer that an old coordinator had passed on by looking at all coordinators. That showed every old member as unknown while any coordinator was old. Whoever hears the node itself now fills the build in.

## A rolling restart under load
By hand, all 12 processes of a local cluster of three sites were restarted in turn while `insitu bench`
sent 300 events a second to each site. That took 51 s on four cores. Of 78,204 events and 403 alerts
none broke a promise; the slowest alert took 1,366 ms, and the slowest acknowledgement 714 ms.
