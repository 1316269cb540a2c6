package dev.insitu.connectors;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.insitu.alertlog.records.AlertFilter;
import dev.insitu.alertlog.records.AlertPage;
import dev.insitu.api.routes.CoordinatorApi;
import dev.insitu.protocol.message.Command;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Reads the topic of alerts backwards, to find where a log that has gone back in time parts from
 * what was copied. Records are copied in order, so if the topic has one of the log's records, it
 * has had all before it.
 */
final class TopicTail {
  private static final int FIRST_STEP = 64;
  private static final int LONGEST_STEP = 1 << 16;
  private static final ObjectMapper JSON = new ObjectMapper();

  /** What tells a record from any other that has had its offset, however it is rendered. */
  record Copy(long offset, long raisedAtMs, long endMs, String rule, Optional<String> key) {
    boolean isOf(AlertPage.Item item) {
      return item.offset() == offset
          && item.record().raisedAtMs() == raisedAtMs
          && (item.record() instanceof Command.Alert alert
              ? alert.endMs() == endMs
                  && alert.rule().equals(rule)
                  && key.map(alert.key()::equals).orElse(true)
              : ((Command.Gap) item.record()).untilMs() == endMs);
    }
  }

  private final Consumer<byte[], byte[]> consumer;
  private final CoordinatorApi log;
  private boolean topicIsWhole = true;
  private boolean topicIsEmpty = true;

  /** The log must be wholly applied. */
  TopicTail(Consumer<byte[], byte[]> consumer, CoordinatorApi log) {
    this.consumer = consumer;
    this.log = log;
  }

  /** The offset after the log's last record that the topic has too, or 0. Call it first. */
  long afterLastShared(List<TopicPartition> partitions)
      throws IOException, ExecutionException, InterruptedException {
    long last = -1;
    for (TopicPartition partition : partitions) {
      last = Math.max(last, lastSharedIn(partition));
    }
    consumer.assign(List.of());
    return last + 1;
  }

  /** Whether Kafka has deleted nothing that could have shown a later shared record. */
  boolean isWhole() {
    return topicIsWhole;
  }

  /** Whether it found no committed record. Aborted ones and their markers take offsets too. */
  boolean isEmpty() {
    return topicIsEmpty;
  }

  /** The offset in the log of the partition's last record that the log has too, or -1. */
  private long lastSharedIn(TopicPartition partition)
      throws IOException, ExecutionException, InterruptedException {
    List<TopicPartition> only = List.of(partition);
    consumer.assign(only);
    long oldest = Objects.requireNonNull(consumer.beginningOffsets(only).get(partition));
    long until = Objects.requireNonNull(consumer.endOffsets(only).get(partition));
    for (int step = FIRST_STEP; until > oldest; step = Math.min(LONGEST_STEP, 4 * step)) {
      long from = Math.max(oldest, until - step);
      List<Copy> copies = read(partition, from, until);
      topicIsEmpty &= copies.isEmpty();
      for (int i = copies.size() - 1; i >= 0; i--) {
        if (isInLog(copies.get(i))) {
          return copies.get(i).offset;
        }
      }
      until = from;
    }
    topicIsWhole &= oldest == 0;
    return -1;
  }

  private List<Copy> read(TopicPartition partition, long from, long until) throws IOException {
    List<Copy> copies = new ArrayList<>();
    PartitionScan.read(
        consumer, partition, from, until, record -> copies.add(copyOf(record.value())));
    return copies;
  }

  static Copy copyOf(byte @Nullable [] json) {
    JsonNode value;
    try {
      value = JSON.readTree(Objects.requireNonNullElse(json, new byte[0]));
    } catch (IOException notOurs) {
      value = JSON.missingNode();
    }
    return new Copy(
        value.path("offset").asLong(-1),
        value.path("raised_at").asLong(),
        value.path(value.has("end") ? "end" : "until").asLong(),
        value.path("rule").asText(),
        value.has("abridged") ? Optional.empty() : Optional.of(value.path("key").asText()));
  }

  private boolean isInLog(Copy copy) throws ExecutionException, InterruptedException {
    return copy.offset >= log.firstOffset()
        && copy.offset < log.nextOffset()
        && log.records(AlertFilter.ALL, copy.offset, 1, 0).get().items().stream()
            .anyMatch(copy::isOf);
  }
}
