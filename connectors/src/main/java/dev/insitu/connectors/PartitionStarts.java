package dev.insitu.connectors;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds where a source goes on in each partition. That is its bookmark, unless Kafka now has
 * another history of the partition than the one that was read. The answer holds only for as long as
 * the topic and the partitions' leaders stay the same.
 */
final class PartitionStarts {
  private static final Logger LOG = LoggerFactory.getLogger(PartitionStarts.class);

  private final KafkaClients clients;
  private final Consumer<byte[], byte[]> consumer;
  private final String topic;
  private final Connector.Assignment assignment;
  private final Map<TopicPartition, Integer> leaderEpochs = new HashMap<>();
  private int topicDigest;

  /** Whether the site has seen this topic before. What Kafka deleted until then is no loss. */
  private boolean isKnown;

  PartitionStarts(KafkaClients clients, String topic, Connector.Assignment assignment) {
    this.clients = clients;
    this.consumer = clients.consumer();
    this.topic = topic;
    this.assignment = assignment;
  }

  /**
   * Points the consumer at each partition's start, and returns their empty backlogs. One without a
   * leader that answers is left out, so that it holds up no other.
   *
   * @param saved the site's bookmarks, which must be older than anything that Kafka has said
   */
  Map<TopicPartition, PartitionBacklog> seek(TopicBookmarks saved) throws IOException {
    List<TopicPartition> partitions = clients.reachablePartitionsOf(topic);
    if (partitions.isEmpty()) {
      throw new IOException("there is no topic %s, or it has no leader".formatted(topic));
    }
    consumer.assign(partitions);
    Map<TopicPartition, Long> ends = consumer.endOffsets(partitions);
    topicDigest = presentDigest();
    partitions.forEach(it -> leaderEpochs.put(it, TrimmedFetches.leaderEpoch(consumer, it)));
    Map<TopicPartition, Long> oldest = consumer.beginningOffsets(partitions);
    // The consumer answers no question about a position while any partition has none.
    oldest.forEach(consumer::seek);
    isKnown = saved.knows(topicDigest);
    if (!isKnown && saved.knowsOtherThan(topicDigest)) {
      assignment.warn(
          "found that %s was created anew, and reads it from its start".formatted(topic));
    }
    Map<TopicPartition, PartitionBacklog> backlogs = new HashMap<>();
    for (TopicPartition partition : partitions) {
      PartitionBacklog backlog = saved.backlogOf(partition, topicDigest);
      backlogs.put(partition, backlog);
      seek(
          partition,
          backlog,
          Objects.requireNonNull(oldest.get(partition)),
          Objects.requireNonNull(ends.get(partition)));
    }
    return backlogs;
  }

  /**
   * Call it after a fetch and before its records are used. The consumer itself notices only a new
   * leader that lacks its position, and not one that has other records below it.
   */
  boolean stillHold() {
    return topicDigest == presentDigest()
        && leaderEpochs.entrySet().stream()
            .allMatch(
                led ->
                    TrimmedFetches.brokerOf(consumer, led.getKey()).isEmpty()
                        || TrimmedFetches.leaderEpoch(consumer, led.getKey()) == led.getValue());
  }

  private void seek(TopicPartition partition, PartitionBacklog backlog, long oldestKept, long end)
      throws IOException {
    if (backlog.history().isOfOtherTopicThan(topicDigest)) {
      backlog.goBackTo(0);
    } else if (backlog.bookmark() > oldestKept) {
      goBackToFirstUnread(partition, backlog, end);
    }
    backlog.onLedIn(Objects.requireNonNull(leaderEpochs.get(partition)));
    long lost = oldestKept - backlog.bookmark();
    if (isKnown && lost == 1 && backlog.bookmark() > 0) {
      LOG.warn("Kafka deleted an unread record of {}, or only a transaction's marker", partition);
    } else if (isKnown && lost > 0) {
      assignment.warn(
          "missed up to %d records of %s, which Kafka deleted before they were read"
              .formatted(lost, partition));
    }
    backlog.skipTo(oldestKept);
    consumer.seek(partition, backlog.firstOffset());
  }

  private void goBackToFirstUnread(TopicPartition partition, PartitionBacklog backlog, long end)
      throws IOException {
    long bookmark = backlog.bookmark();
    boolean exact;
    try {
      exact = backlog.goBackToFirstUnread(epoch -> endOf(partition, epoch));
    } catch (TimeoutException silence) {
      throw new IOException(
          ("no broker that leads %s knows the leader epoch %d, in which it was last read."
                  + " If Kafka was restored from a backup, create the topic anew")
              .formatted(partition, backlog.history().epoch()));
    }
    if (exact && backlog.bookmark() < bookmark) {
      assignment.warn(
          "found that Kafka has lost records of %s, and reads it again from offset %d"
              .formatted(partition, backlog.bookmark()));
    } else if (!exact && end < bookmark) {
      assignment.warn(
          ("found that %s ends at offset %d, but was read up to %d. It reads on from the end,"
                  + " and records that were written between the loss and now are not saved")
              .formatted(partition, end, bookmark));
      backlog.goBackTo(end);
    }
  }

  /** The consumer asks the broker this only to check a position, so it is given one that fails. */
  private Optional<ReadEnds.EpochEnd> endOf(TopicPartition partition, int epoch) {
    try {
      consumer.seek(partition, new OffsetAndMetadata(Long.MAX_VALUE, Optional.of(epoch), ""));
      consumer.position(partition);
      return Optional.empty();
    } catch (LogTruncationException answer) {
      return Optional.ofNullable(answer.divergentOffsets().get(partition))
          .flatMap(end -> end.leaderEpoch().map(it -> new ReadEnds.EpochEnd(it, end.offset())));
    }
  }

  private int presentDigest() {
    return PartitionHistory.digestOf(TrimmedFetches.topicId(consumer, topic));
  }
}
