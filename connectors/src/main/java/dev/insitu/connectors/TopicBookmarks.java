package dev.insitu.connectors;

import java.util.Comparator;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;

/**
 * Picks the site's bookmark for a partition. Each topic that has had the name, in any Kafka
 * cluster, has bookmarks of its own, so a source that returns to one goes on where it left off. The
 * first topic's are named "TOPIC-PARTITION", and a later one's "TOPIC-PARTITION@DIGEST".
 */
final class TopicBookmarks {
  /** All bookmarks must fit into one entry of the site's log, with room to spare. */
  private static final int MOST_BYTES_WITH_TRAILS = 1 << 20;

  /** What a bookmark or a note takes besides the name of its topic, at most. */
  private static final int ENTRY_BYTES = 50;

  private final String topic;
  private final Map<String, Long> saved;
  private final Pattern names;

  TopicBookmarks(String topic, Map<String, Long> saved) {
    this.topic = topic;
    this.saved = saved;
    this.names = Pattern.compile(Pattern.quote(topic) + "-\\d+(@\\d+)?");
  }

  /** An empty backlog at the partition's bookmark, in the topic with this digest of its id. */
  PartitionBacklog backlogOf(TopicPartition partition, int digest) {
    String name = partition.toString();
    String later = name + "@" + digest;
    boolean isLater = saved.containsKey(later) || historyOf(name).isOfOtherTopicThan(digest);
    return new PartitionBacklog(isLater ? later : name, digest, saved);
  }

  boolean hasRoomForTrails(int partitions) {
    long usedBytes = saved.keySet().stream().mapToLong(name -> name.length() + 12L).sum();
    long moreBytes = (long) partitions * ReadTrail.MOST_NOTES * (topic.length() + ENTRY_BYTES);
    return usedBytes + moreBytes <= MOST_BYTES_WITH_TRAILS;
  }

  /** This partition's trail in whichever other topic of the name has given the newest record. */
  ReadTrail trailElsewhere(TopicPartition partition, int digest) {
    String first = partition.toString();
    String later = first + "@";
    return saved.keySet().stream()
        .filter(name -> name.equals(first) || name.startsWith(later))
        .filter(names.asMatchPredicate())
        .map(name -> new PartitionBacklog(name, saved))
        .filter(other -> other.history().isOfOtherTopicThan(digest))
        .map(PartitionBacklog::trail)
        .max(Comparator.comparingLong(ReadTrail::newestMs))
        .orElse(ReadTrail.NONE);
  }

  /** Whether the site has a bookmark in any partition of the topic with this digest. */
  boolean knows(int digest) {
    return histories().anyMatch(history -> !history.isOfOtherTopicThan(digest));
  }

  /** Whether the site has read another topic of this name. */
  boolean knowsOtherThan(int digest) {
    return histories().anyMatch(history -> history.isOfOtherTopicThan(digest));
  }

  private Stream<PartitionHistory> histories() {
    return saved.keySet().stream().filter(names.asMatchPredicate()).map(this::historyOf);
  }

  private PartitionHistory historyOf(String name) {
    return new PartitionBacklog(name, saved).history();
  }
}
