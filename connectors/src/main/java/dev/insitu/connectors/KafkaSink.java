package dev.insitu.connectors;

import dev.insitu.coordinator.liveness.Assignment;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.insitu.api.routes.CoordinatorApi;
import dev.insitu.api.routes.RecordJson;
import dev.insitu.coordinator.alerts.AlertFilter;
import dev.insitu.coordinator.alerts.AlertPage;
import dev.insitu.host.config.KafkaSettings;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.message.Command;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;

/**
 * Copies the alert log to a topic, each record once. The transaction that writes some records also
 * writes how far the copy has come, as the offset of a consumer group. All coordinators use one
 * transactional id, so the broker ends the last one's work before the next reads that position.
 */
public final class KafkaSink implements Connector {
  private static final int RECORDS_PER_TRANSACTION = 500;

  /** With its headers, this stays under the 1 MiB that clients and brokers take by default. */
  private static final int MOST_RECORD_BYTES = 1_000_000;

  /** With so many, the metadata stays under the 4 KiB that a broker takes by default. */
  private static final int MOST_JUMPS = 50;

  private static final Pattern METADATA = Pattern.compile("\\d{1,18}( \\d{1,18}-\\d{1,18})*");

  private final KafkaSettings kafka;
  private final String topic;
  private final String id;
  private final TopicPartition positionKey;
  private final CoordinatorApi coordinator;
  private final Supplier<CompletableFuture<?>> barrier;
  private final RecordJson json;

  /** When the newest copied record was raised. It is kept beside the offset, as its metadata. */
  private long newestCopiedMs;

  /**
   * The position that the broker keeps. A shorter log lowers it only once a record of that log is
   * copied, since the longer one may come back, as when a start found the volumes unmounted.
   */
  private long keptOffset;

  /**
   * The offsets that the copy has jumped over at restores, from the first of each run to the gap
   * after it. A log that has records there has come back. They are kept in the metadata too.
   */
  private final NavigableMap<Long, Long> jumps = new TreeMap<>();

  private final CopiedEnds ends = new CopiedEnds();

  /** The barrier completes once this coordinator has applied all that the log has committed. */
  public KafkaSink(
      KafkaSettings kafka,
      String topic,
      CoordinatorApi coordinator,
      Supplier<CompletableFuture<?>> barrier) {
    this.barrier = barrier;
    this.kafka = kafka;
    this.topic = topic;
    this.id = "insitu-" + topic;
    this.positionKey = new TopicPartition(topic, 0);
    this.coordinator = coordinator;
    this.json = new RecordJson(coordinator::streams);
  }

  @Override
  public String name() {
    return "kafka-out:" + topic;
  }

  @Override
  public void work(Assignment assignment)
      throws IOException, ExecutionException, InterruptedException {
    try (var clients = KafkaClients.open(kafka, Map.of("transactional.id", id, "group.id", id))) {
      clients.producer().initTransactions();
      long offset = position(clients);
      // Written before any record, so that a topic with records and no position is never normal.
      commit(clients, new AlertPage(List.of(), offset));
      long committedMs = coordinator.monotonicMs();
      while (assignment.lasts()) {
        AlertPage page =
            AlertTail.read(
                coordinator, this, assignment, offset, RECORDS_PER_TRANSACTION, Time.MAX_TIME);
        // A broker forgets an offset that nobody commits, so it is renewed even without records.
        if (page.next() > offset || coordinator.monotonicMs() - committedMs > CHECKPOINT_MS) {
          commit(clients, page);
          committedMs = coordinator.monotonicMs();
          offset = page.next();
          assignment.carried(page.items().size());
        }
      }
    }
  }

  private long position(KafkaClients clients)
      throws IOException, ExecutionException, InterruptedException {
    List<TopicPartition> partitions = clients.partitionsOf(topic);
    OffsetAndMetadata position = clients.consumer().committed(Set.of(positionKey)).get(positionKey);
    jumps.clear();
    ends.load(position == null ? "" : position.metadata());
    if (position != null) {
      // An offset that an operator has set has no metadata.
      String metadata = CopiedEnds.FORM.matcher(position.metadata()).replaceAll("");
      boolean dated = METADATA.matcher(metadata).matches();
      String[] numbers = dated ? metadata.split("[ -]", -1) : new String[] {"0"};
      newestCopiedMs = Long.parseLong(numbers[0]);
      for (int i = 1; i < numbers.length; i += 2) {
        jumps.put(Long.parseLong(numbers[i]), Long.parseLong(numbers[i + 1]));
      }
      keptOffset = dated ? position.offset() : 0;
      barrier.get().get();
      OptionalLong exact = ends.resumeIn(coordinator);
      if (exact.isPresent()) {
        return exact.getAsLong();
      }
      return Math.min(
          firstJumpedOver(),
          AlertTail.resumeAt(
              coordinator, position.offset(), dated ? newestCopiedMs : Time.MAX_TIME));
    }
    if (clients.consumer().endOffsets(partitions).values().stream().anyMatch(end -> end > 0)) {
      throw new IOException(
          "the topic has records, but the group %s does not say how many alerts they are;"
                  .formatted(id)
              + " name an empty topic");
    }
    keptOffset = 0;
    return 0;
  }

  private long firstJumpedOver() throws ExecutionException, InterruptedException {
    for (Map.Entry<Long, Long> jump : jumps.entrySet()) {
      long from = Math.max(jump.getKey(), coordinator.firstOffset());
      if (from < Math.min(jump.getValue(), coordinator.nextOffset())
          && coordinator.records(AlertFilter.ALL, from, 1, 0).get().items().stream()
              .anyMatch(item -> item.offset() < jump.getValue())) {
        return jump.getKey();
      }
    }
    return Long.MAX_VALUE;
  }

  private void noteCopied(AlertPage.Item item) {
    jumps.values().removeIf(until -> until > item.offset());
    if (item.offset() > keptOffset
        && item.record() instanceof Command.Gap gap
        && gap.site().equals(Command.Gap.ALL_SITES)
        && gap.rule().isEmpty()) {
      jumps.put(keptOffset, item.offset());
    }
    if (jumps.size() > MOST_JUMPS) {
      jumps.pollFirstEntry();
    }
    keptOffset = item.offset() + 1;
    newestCopiedMs = Math.max(newestCopiedMs, item.record().raisedAtMs());
  }

  private String metadata() {
    StringBuilder text = new StringBuilder(Long.toString(newestCopiedMs));
    jumps.forEach((from, until) -> text.append(' ').append(from).append('-').append(until));
    ends.appendTo(text);
    return newestCopiedMs > 0 ? text.toString() : "";
  }

  private void commit(KafkaClients clients, AlertPage page) {
    Producer<byte[], byte[]> producer = clients.producer();
    producer.beginTransaction();
    for (AlertPage.Item item : page.items()) {
      noteCopied(item);
      producer.send(recordOf(topic, item, json));
    }
    if (!page.items().isEmpty()) {
      ends.onCopiedUpTo(page.items().get(page.items().size() - 1));
    }
    keptOffset = Math.max(keptOffset, page.next());
    producer.sendOffsetsToTransaction(
        Map.of(positionKey, new OffsetAndMetadata(keptOffset, metadata())),
        clients.consumer().groupMetadata());
    producer.commitTransaction();
  }

  /** A record that the broker refuses would hold up all later ones for ever. */
  static ProducerRecord<byte[], byte[]> recordOf(
      String topic, AlertPage.Item item, RecordJson json) {
    byte[] value = json.render(item.offset(), item.record()).getBytes(UTF_8);
    if (!(item.record() instanceof Command.Alert alert)) {
      return new ProducerRecord<>(topic, ("gap/" + item.offset()).getBytes(UTF_8), value);
    }
    byte[] key = alert.id().getBytes(UTF_8);
    if (key.length + value.length > MOST_RECORD_BYTES) {
      key = RecordJson.abridged(alert).id().getBytes(UTF_8);
      value = json.renderAbridged(item.offset(), alert).getBytes(UTF_8);
    }
    return new ProducerRecord<>(topic, key, value);
  }
}
