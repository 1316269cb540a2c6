package dev.insitu.connectors;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.insitu.alertlog.records.AlertPage;
import dev.insitu.api.http.Problem;
import dev.insitu.api.routes.CoordinatorApi;
import dev.insitu.api.routes.RecordJson;
import dev.insitu.api.routes.Seen;
import dev.insitu.coordinator.liveness.Assignment;
import dev.insitu.host.config.AlertChoice;
import dev.insitu.host.config.KafkaSettings;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.message.Command;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.AuthorizationException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies the alert log to a topic, each record once. The transaction that writes some records also
 * writes how far the copy has come, as the offset of a consumer group. All coordinators use one
 * transactional id, so the broker ends the last one's work before the next reads that position.
 */
public final class KafkaSink implements Connector {
  private static final Logger LOG = LoggerFactory.getLogger(KafkaSink.class);
  private static final int OF_ANOTHER_LOG = 409;
  private static final int RECORDS_PER_TRANSACTION = 500;

  /** With its headers, this stays under the 1 MiB that clients and brokers take by default. */
  private static final int MOST_RECORD_BYTES = 1_000_000;

  /** The metadata begins with the time, and ends with the mark if there is one. */
  private static final Pattern METADATA = Pattern.compile("(\\d{1,18})(?: [-=\\d]+)*(?: #(\\S+))?");

  private final KafkaSettings kafka;
  private final String topic;
  private final AlertChoice choice;
  private final String id;
  private final TopicPartition positionKey;
  private final CoordinatorApi coordinator;
  private final Supplier<CompletableFuture<?>> barrier;
  private final RecordJson json;
  private final CopyCheckpoint checkpoint;

  /** When the newest copied record was raised. It is kept beside the offset, as its metadata. */
  private long newestCopiedMs;

  /**
   * The position that the broker keeps. A shorter log lowers it only once a record of that log is
   * copied, since the longer one may come back, as when a start found the volumes unmounted.
   */
  private long keptOffset;

  /** Names the last copied record, so that a log which has lost it notices and leaves a gap. */
  private Optional<Seen> seen = Optional.empty();

  private final CopiedEnds ends = new CopiedEnds();

  /** The barrier completes once this coordinator has applied all that the log has committed. */
  public KafkaSink(
      KafkaSettings kafka,
      KafkaSettings.Sink sink,
      CoordinatorApi coordinator,
      Supplier<CompletableFuture<?>> barrier,
      Webhook.Progress progress) {
    this.checkpoint = new CopyCheckpoint(progress);
    this.barrier = barrier;
    this.kafka = kafka;
    this.topic = sink.topic();
    this.choice = sink.choice();
    this.id = "insitu-" + topic;
    this.positionKey = new TopicPartition(topic, 0);
    this.coordinator = coordinator;
    this.json = new RecordJson(coordinator);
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
      copyFrom(position(clients, assignment), clients, assignment);
    }
  }

  private void copyFrom(long start, KafkaClients clients, Assignment assignment)
      throws ExecutionException, InterruptedException {
    long offset = start;
    commit(clients, new AlertPage(List.of(), offset));
    long committedMs = coordinator.monotonicMs();
    try {
      while (assignment.lasts()) {
        AlertPage page =
            AlertTail.read(coordinator, assignment, offset, RECORDS_PER_TRANSACTION, Time.MAX_TIME);
        // A broker forgets an offset that nobody commits, so it is renewed even without records.
        if (page.next() > offset || coordinator.monotonicMs() - committedMs > CHECKPOINT_MS) {
          assignment.carried(commit(clients, page));
          committedMs = coordinator.monotonicMs();
          offset = page.next();
        }
        checkpoint.note(offset, coordinator.monotonicMs());
      }
    } finally {
      checkpoint.noteAtOnce(offset, coordinator.monotonicMs());
    }
  }

  private long position(KafkaClients clients, Assignment assignment)
      throws IOException, ExecutionException, InterruptedException {
    List<TopicPartition> partitions = clients.partitionsOf(topic);
    OffsetAndMetadata position = clients.consumer().committed(Set.of(positionKey)).get(positionKey);
    String metadata = position == null ? "" : position.metadata();
    ends.load(metadata);
    // An offset that an operator has set has no metadata.
    Matcher parts = METADATA.matcher(metadata);
    boolean dated = parts.matches();
    newestCopiedMs = dated ? Long.parseLong(parts.group(1)) : 0;
    seen = dated ? Optional.ofNullable(parts.group(2)).flatMap(Seen::parse) : Optional.empty();
    keptOffset = position != null && dated ? position.offset() : 0;
    barrier.get().get();
    if (position == null) {
      return findPosition(clients, partitions, assignment);
    }
    if (seen.isPresent()) {
      witness(seen.get());
    }
    OptionalLong exact = ends.resumeIn(coordinator);
    if (exact.isEmpty() && dated) {
      exact = readBack(clients, partitions);
    }
    if (exact.isPresent()) {
      return exact.getAsLong();
    }
    long noted = dated ? checkpoint.read() : 0;
    return noted > 0
        ? withPossibleRepeats(noted, assignment)
        : AlertTail.resumeAt(
            coordinator, position.offset(), dated ? newestCopiedMs : Time.MAX_TIME);
  }

  /** For a topic that is new, or whose position Kafka has forgotten. */
  private long findPosition(
      KafkaClients clients, List<TopicPartition> partitions, Assignment assignment)
      throws IOException, ExecutionException, InterruptedException {
    TopicTail tail = new TopicTail(clients.consumer(), coordinator);
    long afterShared = tail.afterLastShared(partitions);
    if (tail.isWhole() && (afterShared > 0 || tail.isEmpty())) {
      return Math.max(afterShared, coordinator.firstOffset());
    }
    long noted = checkpoint.read();
    if (noted == 0 && afterShared == 0) {
      throw new IOException(
          "the topic has had records, but none is known to be this cluster's; name an empty topic");
    }
    return withPossibleRepeats(Math.max(noted, afterShared), assignment);
  }

  private long withPossibleRepeats(long offset, Assignment assignment) {
    if (offset < coordinator.nextOffset()) {
      assignment.warn(
          "can't find its last record in the topic, and goes on from offset %d, where a few may come twice"
              .formatted(offset));
    }
    return offset;
  }

  private void witness(Seen last) throws ExecutionException, InterruptedException {
    try {
      coordinator.witness(last).get();
    } catch (ExecutionException failure) {
      // The copy finds its own place in another log.
      if (!(failure.getCause() instanceof Problem problem && problem.status() == OF_ANOTHER_LOG)) {
        throw failure;
      }
    }
  }

  /** For a log that has none of the records at which the copy has ever stopped. */
  private OptionalLong readBack(KafkaClients clients, List<TopicPartition> partitions)
      throws IOException, ExecutionException, InterruptedException {
    if (coordinator.firstOffset() >= keptOffset) {
      // Retention has overtaken the copy, which the first read reports.
      return OptionalLong.of(keptOffset);
    } else if (coordinator.nextOffset() == 0) {
      return OptionalLong.of(0);
    }
    try {
      TopicTail tail = new TopicTail(clients.consumer(), coordinator);
      long afterShared = tail.afterLastShared(partitions);
      if (tail.isWhole()) {
        return OptionalLong.of(Math.max(afterShared, coordinator.firstOffset()));
      }
      return afterShared > 0 && afterShared >= checkpoint.read()
          ? OptionalLong.of(afterShared)
          : OptionalLong.empty();
    } catch (AuthorizationException forbidden) {
      LOG.error(
          "{} may not read its topic, and so can't tell exactly what it lacks after this rollback",
          name());
      return OptionalLong.empty();
    }
  }

  private String metadata() {
    StringBuilder text = new StringBuilder(Long.toString(newestCopiedMs));
    ends.appendTo(text);
    seen.ifPresent(last -> text.append(" #").append(last.text()));
    return newestCopiedMs > 0 ? text.toString() : "";
  }

  /** Returns how many of the records were chosen. The position passes the others too. */
  private int commit(KafkaClients clients, AlertPage page) {
    int sent = 0;
    Producer<byte[], byte[]> producer = clients.producer();
    producer.beginTransaction();
    for (AlertPage.Item item : page.items()) {
      keptOffset = item.offset() + 1;
      newestCopiedMs = Math.max(newestCopiedMs, item.record().raisedAtMs());
      if (AlertTail.isChosen(item, choice, coordinator)) {
        producer.send(recordOf(topic, item, json));
        sent++;
      }
    }
    if (!page.items().isEmpty()) {
      ends.onCopiedUpTo(page.items().get(page.items().size() - 1));
      seen = coordinator.seenBefore(keptOffset);
    }
    keptOffset = Math.max(keptOffset, page.next());
    producer.sendOffsetsToTransaction(
        Map.of(positionKey, new OffsetAndMetadata(keptOffset, metadata())),
        clients.consumer().groupMetadata());
    producer.commitTransaction();
    return sent;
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
