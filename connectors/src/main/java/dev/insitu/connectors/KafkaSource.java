package dev.insitu.connectors;

import dev.insitu.api.http.Problem;
import dev.insitu.api.routes.SiteApi;
import dev.insitu.coordinator.liveness.Assignment;
import dev.insitu.host.config.KafkaSettings;
import dev.insitu.ingest.Intake;
import dev.insitu.rules.Schema;
import dev.insitu.site.log.Batch;
import dev.insitu.site.log.Receipt;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Saves each record of a topic once. A partition's offset is a bookmark in the site's log, which a
 * batch moves in the step that saves it, and only from where its reader had found it. So of two
 * members that read the same records, one saves them and the other starts again.
 */
public final class KafkaSource implements Connector {
  private static final Logger LOG = LoggerFactory.getLogger(KafkaSource.class);

  /** What holding a record takes besides its content. */
  private static final int RECORD_BYTES = 64;

  /** Once they are trimmed, so many records take 8 MB at most. */
  private static final Map<String, Object> CONSUMER =
      Map.of("max.poll.records", 16, "group.protocol", "classic");

  private record Offer(
      PartitionBacklog backlog, PartitionBatch batch, CompletableFuture<Receipt> receipt) {}

  private final KafkaSettings kafka;
  private final KafkaSettings.Source source;
  private final SiteApi site;
  private final Supplier<CompletableFuture<Map<String, Long>>> savedBookmarks;

  public KafkaSource(
      KafkaSettings kafka,
      KafkaSettings.Source source,
      SiteApi site,
      Supplier<CompletableFuture<Map<String, Long>>> savedBookmarks) {
    this.kafka = kafka;
    this.source = source;
    this.site = site;
    this.savedBookmarks = savedBookmarks;
  }

  @Override
  public String name() {
    return "kafka-in:" + source.topic();
  }

  @Override
  public void work(Assignment assignment)
      throws IOException, ExecutionException, InterruptedException {
    if (site.hindrance().isPresent()) {
      return;
    }
    try (KafkaClients clients = KafkaClients.open(kafka, CONSUMER)) {
      Set<String> answered = ConcurrentHashMap.newKeySet();
      TrimmedFetches.install(clients.consumer(), answered);
      Map<TopicPartition, PartitionBacklog> backlogs = resume(clients);
      int partitions = clients.partitionsOf(source.topic()).size();
      if (backlogs.size() < partitions) {
        LOG.warn("Of {}, only {} can be reached and are read", source.topic(), backlogs.keySet());
      }
      long countedMs = site.monotonicMs();
      Map<TopicPartition, Long> drainedMs = new HashMap<>();
      while (assignment.lasts()) {
        if (!save(clients, backlogs, assignment)) {
          return;
        }
        if (backlogs.size() == partitions) {
          noteProgress(clients, answered, drainedMs, assignment);
        }
        if (site.monotonicMs() - countedMs > CHECKPOINT_MS) {
          countedMs = site.monotonicMs();
          if (!backlogs.keySet().containsAll(clients.ledPartitionsOf(source.topic()))) {
            return;
          }
        }
      }
    }
  }

  /**
   * The producers' clocks are not trusted, so the lag counts from when each partition was last read
   * to its end. The consumer remembers an end for ever, so that counts only if the partition's
   * broker has answered since the last look.
   */
  private void noteProgress(
      KafkaClients clients,
      Set<String> answered,
      Map<TopicPartition, Long> drainedMs,
      Assignment assignment) {
    Set<TopicPartition> partitions = clients.consumer().assignment();
    for (TopicPartition partition : partitions) {
      if (clients.consumer().currentLag(partition).orElse(1) <= 0
          && TrimmedFetches.brokerOf(clients.consumer(), partition)
              .filter(answered::contains)
              .isPresent()) {
        drainedMs.put(partition, site.clusterMs(site.monotonicMs()));
      }
    }
    answered.clear();
    if (drainedMs.size() == partitions.size()) {
      assignment.reached(Collections.min(drainedMs.values()));
    }
  }

  /**
   * Points the consumer at each partition's bookmark, and returns their empty backlogs. One without
   * a leader that answers is left out, so that it holds up no other.
   */
  private Map<TopicPartition, PartitionBacklog> resume(KafkaClients clients)
      throws IOException, ExecutionException, InterruptedException {
    // What Kafka says must be newer than the bookmarks, or it would seem to have lost records.
    Map<String, Long> saved = savedBookmarks.get().get();
    List<TopicPartition> partitions = clients.reachablePartitionsOf(source.topic());
    if (partitions.isEmpty()) {
      throw new IOException("there is no topic %s, or it has no leader".formatted(source.topic()));
    }
    clients.consumer().assign(partitions);
    Map<TopicPartition, Long> ends = clients.consumer().endOffsets(partitions);
    int topic = topicOf(clients);
    Map<TopicPartition, Long> oldest = clients.consumer().beginningOffsets(partitions);
    // The consumer answers no question about a position while any partition has none.
    oldest.forEach(clients.consumer()::seek);
    Map<TopicPartition, PartitionBacklog> backlogs = new HashMap<>();
    for (TopicPartition partition : partitions) {
      PartitionBacklog backlog = new PartitionBacklog(partition.toString(), topic, saved);
      long oldestKept = Objects.requireNonNull(oldest.get(partition));
      if (backlog.history().isOfOtherTopicThan(topic)) {
        LOG.error("{} is not of the topic that was read before, so it is read anew", partition);
        backlog.goBackTo(0);
      } else if (backlog.bookmark() > oldestKept) {
        checkForLostEnd(clients, partition, backlog, Objects.requireNonNull(ends.get(partition)));
      }
      backlog.onLedIn(TrimmedFetches.leaderEpoch(clients.consumer(), partition));
      long bookmark = backlog.bookmark();
      long lost = oldestKept - bookmark;
      if (bookmark > 0 && lost > 0) {
        LOG.error("Kafka deleted up to {} records of {} before they were read", lost, partition);
      }
      backlogs.put(partition, backlog);
      // With the epoch, the consumer also fails if the end is lost before it has read a record.
      Optional<Integer> epoch = lost < 0 ? backlog.history().knownEpoch() : Optional.empty();
      long first = Math.max(backlog.firstOffset(), oldestKept);
      clients.consumer().seek(partition, new OffsetAndMetadata(first, epoch, ""));
    }
    return backlogs;
  }

  /** Goes back to the first record that the partition has in place of one that was read. */
  private static void checkForLostEnd(
      KafkaClients clients, TopicPartition partition, PartitionBacklog backlog, long end)
      throws IOException {
    Optional<Integer> epoch = backlog.history().knownEpoch();
    long bookmark = backlog.bookmark();
    if (epoch.isEmpty()) {
      if (end < bookmark) {
        LOG.error(
            "{} ends at offset {}, but was read up to {}. It is read on from its end, and records"
                + " that were written between the loss and now are not saved",
            partition,
            end,
            bookmark);
        backlog.goBackTo(end);
      }
      return;
    }
    try {
      clients.consumer().seek(partition, new OffsetAndMetadata(bookmark, epoch, ""));
      clients.consumer().position(partition);
    } catch (LogTruncationException truncation) {
      OffsetAndMetadata parting = truncation.divergentOffsets().get(partition);
      if (parting == null) {
        LOG.error("Kafka can't tell whether {} has lost records that were read", partition);
        backlog.forgetEpoch();
        checkForLostEnd(clients, partition, backlog, end);
        return;
      }
      LOG.error(
          "Kafka has lost the records of {} from offset {} on, so it is read again from there",
          partition,
          parting.offset());
      backlog.goBackTo(parting.offset());
    } catch (TimeoutException silence) {
      throw new IOException(
          ("no broker that leads %s knows the leader epoch %d, in which it was last read."
                  + " If Kafka was restored from a backup, create the topic anew")
              .formatted(partition, epoch.get()));
    }
  }

  private int topicOf(KafkaClients clients) {
    return PartitionHistory.digestOf(TrimmedFetches.topicId(clients.consumer(), source.topic()));
  }

  /**
   * Reads about a batch's worth. Kafka limits only the compressed size of what it fetches, so the
   * records are unpacked a few at a time and counted here.
   */
  private static void fetch(KafkaClients clients, Map<TopicPartition, PartitionBacklog> backlogs) {
    long bytes = 0;
    for (long waitMs = POLL_MS; bytes < PartitionBatch.MAX_BYTES; waitMs = 0) {
      ConsumerRecords<byte[], byte[]> records = clients.consumer().poll(Duration.ofMillis(waitMs));
      if (records.isEmpty()) {
        return;
      }
      for (ConsumerRecord<byte[], byte[]> record : records) {
        TopicPartition partition = new TopicPartition(record.topic(), record.partition());
        Objects.requireNonNull(backlogs.get(partition)).add(record);
        bytes += sizeOf(record);
      }
    }
  }

  private static long sizeOf(ConsumerRecord<byte[], byte[]> record) {
    return RECORD_BYTES + (long) record.serializedKeySize() + record.serializedValueSize();
  }

  /** Saves the next records. Returns false if the bookmarks must be looked up again. */
  private boolean save(
      KafkaClients clients, Map<TopicPartition, PartitionBacklog> backlogs, Assignment assignment)
      throws IOException, ExecutionException, InterruptedException {
    fetch(clients, backlogs);
    int topic = topicOf(clients);
    if (backlogs.values().stream().anyMatch(backlog -> backlog.topic() != topic)) {
      return false;
    }
    writeDeadLetters(clients, backlogs.values());
    do {
      if (!settle(offer(backlogs.values()), assignment)) {
        return false;
      }
      writeDeadLetters(clients, backlogs.values());
      if (backlogs.values().stream().allMatch(PartitionBacklog::isEmpty)) {
        return true;
      }
    } while (assignment.lasts());
    return false;
  }

  private void writeDeadLetters(KafkaClients clients, Collection<PartitionBacklog> backlogs)
      throws IOException, ExecutionException, InterruptedException {
    Intake intake = intake();
    PartitionBatch.send(
        backlogs.stream().flatMap(backlog -> backlog.takeDeadLetters(intake).stream()).toList(),
        clients.producer(),
        source.deadLetters());
  }

  /** Offers the site the next batch of each partition, as far as that takes little memory. */
  private List<Offer> offer(Collection<PartitionBacklog> backlogs)
      throws IOException, ExecutionException, InterruptedException {
    long catalogVersion = site.catalogVersion();
    Intake intake = intake();
    List<Offer> offers = new ArrayList<>();
    long bytes = 0;
    for (PartitionBacklog backlog : backlogs) {
      if (!backlog.hasNext() || bytes > PartitionBatch.MAX_BYTES) {
        continue;
      }
      PartitionBatch batch = backlog.next(intake);
      bytes += batch.bytes();
      if (!batch.deadLetters().isEmpty() && !site.isLatest(catalogVersion).get()) {
        throw new IOException("this member has only just learned of a change of streams or rules");
      }
      Batch events = new Batch(intake.stream(), null, backlog.move(batch), 0, batch.events());
      offers.add(
          new Offer(
              backlog,
              batch,
              CompletableFuture.completedFuture(events).thenCompose(it -> site.save(it, name()))));
    }
    return offers;
  }

  private Intake intake() throws IOException {
    Schema stream =
        Schema.named(source.stream(), site.streams())
            .orElseThrow(
                () ->
                    new IOException(
                        "the cluster has no stream %s yet for the topic %s"
                            .formatted(source.stream(), source.topic())));
    return new Intake(site.site(), stream, site.clusterMs(site.monotonicMs()), 0)
        .accepting(site.acceptedTimes(site.monotonicMs()));
  }

  /** Waits for the site's answers, and a while longer if it is busy. The topic keeps the rest. */
  private static boolean settle(List<Offer> offers, Assignment assignment)
      throws ExecutionException, InterruptedException {
    boolean busy = false;
    for (Offer offer : offers) {
      try {
        if (!(offer.receipt().get() instanceof Receipt.Saved)) {
          return false;
        }
        offer.backlog().onSaved(offer.batch());
        assignment.carried(offer.batch().records());
      } catch (ExecutionException failure) {
        if (!(failure.getCause() instanceof Problem problem)) {
          throw failure;
        } else if (problem.status() == 413 || problem.member("max_events").isPresent()) {
          offer.backlog().onTooMuch(offer.batch(), Objects.requireNonNull(problem.getMessage()));
        } else if (problem.status() == 429) {
          busy = true;
        } else {
          throw failure;
        }
      }
    }
    Thread.sleep(busy ? POLL_MS : 0);
    return true;
  }
}
