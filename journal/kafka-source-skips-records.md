# A source skipped records when Kafka used offsets again

It was found by a review, and an independent tester showed it on real processes.

## How it showed

A topic was deleted and created again, or a broker lost the end of a partition, as it does in an unclean election. While the partition was shorter than the site's bookmark, the source failed and read
no partition of the topic. Once it had grown past the bookmark, the source went on from there. The new records below the bookmark were neither saved nor dead letters, and nothing said so.

## Cause

A bookmark was a bare offset, and Kafka's offsets name a record only within one history of a partition.

## Fix

Each move of a bookmark also notes a digest of the topic's id and the leader epoch of its last record (`PartitionHistory`). The note is saved in the same step as the events.
A reader that starts and finds another id reads from the start. Otherwise it gives the epoch to Kafka's consumer, which asks the broker where that epoch ended, and goes back to there if that is before the bookmark.
A reader that is running compares the id after each fetch, and the consumer checks the epoch at each change of leader. Either makes it start again.

The note is a negative number among the refused offsets that a move has always carried.

## Test

`KafkaBacklogTest.aTopicThatWasCreatedAnewIsReadFromItsStart` and `recordsInPlaceOfThoseThatTheBrokerHasLostAreSaved`, with a real broker whose file is cut short.

## Cost

Each batch from Kafka has ten more bytes. The consumer does not tell a topic's id, so we read it from a private field.
A mirror of a topic has another id, and [is recognized by its records](mirrors-and-restored-kafka.md). What follows holds below feature level 12.

A broker that knows only earlier epochs may be a deposed leader, so the source waits for a better one. After a restore of Kafka from a backup it therefore fails, with that reason, until the topic is created anew.

If the broker can't say where an epoch ended, and the partition is shorter than its bookmark, the source logs an error and goes on from the end.

## The fix saved records twice after two elections

An independent tester let one broker lose the end of a partition to another in an unclean election, and then win it back in a second one. The site had saved its step back, and so read the returning records as new ones.

Within a topic, a leader epoch and an offset name one record in every history. So each move now also notes how far the partition was read in each of its last eight epochs (`ReadEnds`), and a record below the end of its own epoch is skipped.
One end for all earlier epochs would not do, since it would also cover records that only the other history had.
The ends are dropped when the topic has another id. A restored Kafka can use an epoch again, so a reader that starts also forgets what lies past the bookmark in the present leader's epoch and later ones.

`PartitionBacklogTest` tests it. Each batch from Kafka has up to 80 more bytes. Records are still saved twice if they return after eight further epochs have been read, or have an epoch from 2^18 or an offset from 2^43 on.

## Unread records that came back below the bookmark

Records that Kafka lost before the site had read them were missed if a second election brought them back. The consumer asks a new leader only whether the last epoch ended before its position.
The broker answers with an earlier epoch if it lacks that one, but the consumer looks only at the offset.

The obvious fix was to read the partition again from its start, since `ReadEnds` drops repeats. But that knows only eight epochs, and a week of older records would have become dead letters.
Instead the source asks for the ends of epochs itself, going down until it finds one in which it has read (`ReadEnds.firstUnread`). That is one question if nothing was lost. It asks by giving the consumer a position that no log has.
A running source starts again at each change of a partition's leader, since the consumer would carry on by its own weaker check.

`PartitionBacklogTest` tries 2,000 random sequences of eight elections, and `KafkaBacklogTest.unreadRecordsThatComeBackBelowTheBookmarkAreSaved` one on a real broker.
