package dev.insitu.connectors;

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
  private final Map<String, Long> saved;
  private final Pattern names;
  private final boolean mayAddTopics;

  /**
   * @param mayAddTopics false while a member may run a build that knows only the first topic's
   *     bookmarks. A later topic then takes those over.
   */
  TopicBookmarks(String topic, Map<String, Long> saved, boolean mayAddTopics) {
    this.saved = saved;
    this.names = Pattern.compile(Pattern.quote(topic) + "-\\d+(@\\d+)?");
    this.mayAddTopics = mayAddTopics;
  }

  /** An empty backlog at the partition's bookmark, in the topic with this digest of its id. */
  PartitionBacklog backlogOf(TopicPartition partition, int digest) {
    String name = partition.toString();
    String later = name + "@" + digest;
    boolean isLater =
        saved.containsKey(later) || (mayAddTopics && historyOf(name).isOfOtherTopicThan(digest));
    return new PartitionBacklog(isLater ? later : name, digest, saved);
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
