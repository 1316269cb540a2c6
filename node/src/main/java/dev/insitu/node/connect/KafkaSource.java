package dev.insitu.node.connect;

import dev.insitu.node.api.SiteApi;
import dev.insitu.node.config.KafkaSettings;
import dev.insitu.node.http.Problem;
import dev.insitu.node.ingest.Intake;
import dev.insitu.rules.Schema;
import dev.insitu.site.Batch;
import dev.insitu.site.Receipt;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Saves each record of a topic once. A partition's offset is a bookmark in the site's log, which a
 * batch moves in the step that saves it, and only from where its reader had found it. So of two
 * members that read the same records, one saves them and the other starts again.
 */
public final class KafkaSource implements Connector {
  private static final Logger LOG = LoggerFactory.getLogger(KafkaSource.class);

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
    try (KafkaClients clients = KafkaClients.open(kafka, Map.of())) {
      Map<TopicPartition, Long> bookmarks = resume(clients);
      long countedMs = site.monotonicMs();
      Map<TopicPartition, Long> drainedMs = new HashMap<>();
      while (assignment.lasts()) {
        if (!save(clients, bookmarks, assignment)) {
          return;
        }
        noteProgress(clients, drainedMs, assignment);
        if (site.monotonicMs() - countedMs > CHECKPOINT_MS) {
          countedMs = site.monotonicMs();
          if (clients.partitionsOf(source.topic()).size() != bookmarks.size()) {
            return;
          }
        }
      }
    }
  }

  /**
   * The producers' clocks are not trusted, so the lag counts from when each partition was last read
   * to its end.
   */
  private void noteProgress(
      KafkaClients clients, Map<TopicPartition, Long> drainedMs, Assignment assignment) {
    Set<TopicPartition> partitions = clients.consumer().assignment();
    for (TopicPartition partition : partitions) {
      if (clients.consumer().currentLag(partition).orElse(1) <= 0) {
        drainedMs.put(partition, site.clusterMs(site.monotonicMs()));
      }
    }
    if (drainedMs.size() == partitions.size()) {
      assignment.reached(Collections.min(drainedMs.values()));
    }
  }

  /** Points the consumer at each partition's bookmark, and returns those. */
  private Map<TopicPartition, Long> resume(KafkaClients clients)
      throws ExecutionException, InterruptedException {
    List<TopicPartition> partitions = clients.partitionsOf(source.topic());
    clients.consumer().assign(partitions);
    Map<TopicPartition, Long> oldest = clients.consumer().beginningOffsets(partitions);
    Map<String, Long> saved = savedBookmarks.get().get();
    Map<TopicPartition, Long> bookmarks = new HashMap<>();
    for (TopicPartition partition : partitions) {
      long bookmark = saved.getOrDefault(partition.toString(), 0L);
      long oldestKept = Objects.requireNonNull(oldest.get(partition));
      long lost = oldestKept - bookmark;
      if (bookmark > 0 && lost > 0) {
        LOG.error("Kafka deleted up to {} records of {} before they were read", lost, partition);
      }
      bookmarks.put(partition, bookmark);
      clients.consumer().seek(partition, Math.max(bookmark, oldestKept));
    }
    return bookmarks;
  }

  /** Saves the next records. Returns false if the bookmarks must be looked up again. */
  private boolean save(
      KafkaClients clients, Map<TopicPartition, Long> bookmarks, Assignment assignment)
      throws IOException, ExecutionException, InterruptedException {
    ConsumerRecords<byte[], byte[]> records = clients.consumer().poll(Duration.ofMillis(POLL_MS));
    long nowMs = site.clusterMs(site.monotonicMs());
    Schema stream =
        Schema.named(source.stream(), site.streams())
            .orElseThrow(
                () ->
                    new IOException(
                        "the cluster has no stream %s yet for the topic %s"
                            .formatted(source.stream(), source.topic())));
    Intake intake = new Intake(site.site(), stream, site.negativeSums(stream), nowMs, 0);
    List<Batch> batches = new ArrayList<>();
    int count = 0;
    for (TopicPartition partition : records.partitions()) {
      PartitionBatch batch = PartitionBatch.of(records.records(partition), intake);
      if (batch.records() < records.records(partition).size()) {
        clients.consumer().seek(partition, batch.nextOffset());
      }
      // Dead letters go first: once the bookmark has moved, nobody reads their records again.
      batch.sendDeadLetters(clients.producer(), source.deadLetters());
      long bookmark = Objects.requireNonNull(bookmarks.get(partition));
      var move = new Batch.Bookmark(partition.toString(), bookmark, batch.nextOffset());
      batches.add(new Batch(stream, null, move, 0, batch.events()));
      bookmarks.put(partition, batch.nextOffset());
      count += batch.records();
    }
    if (!saveAll(batches, assignment)) {
      return false;
    }
    if (count > 0) {
      assignment.carried(count);
    }
    return true;
  }

  /** Offers the batches that the site is too busy for again, while the topic keeps the rest. */
  private boolean saveAll(List<Batch> batches, Assignment assignment)
      throws ExecutionException, InterruptedException {
    while (!batches.isEmpty() && assignment.lasts()) {
      var receipts = batches.stream().map(batch -> site.save(batch, name())).toList();
      List<Batch> refused = new ArrayList<>();
      for (int i = 0; i < batches.size(); i++) {
        try {
          if (!(receipts.get(i).get() instanceof Receipt.Saved)) {
            return false;
          }
        } catch (ExecutionException failure) {
          if (!(failure.getCause() instanceof Problem problem) || problem.status() != 429) {
            throw failure;
          }
          refused.add(batches.get(i));
        }
      }
      batches = refused;
      Thread.sleep(refused.isEmpty() ? 0 : POLL_MS);
    }
    return batches.isEmpty();
  }
}
