package dev.insitu.connectors;

import dev.insitu.api.http.Problem;
import dev.insitu.api.routes.SiteApi;
import dev.insitu.connectors.registry.SchemaRegistry;
import dev.insitu.coordinator.liveness.Assignment;
import dev.insitu.host.config.KafkaSettings;
import dev.insitu.ingest.Intake;
import dev.insitu.ingest.KeptFields;
import dev.insitu.protocol.clock.Time;
import dev.insitu.rules.Schema;
import dev.insitu.site.log.Batch;
import dev.insitu.site.log.Receipt;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.ConsumerRecord;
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

  /** What holding a record takes besides its content. */
  private static final int RECORD_BYTES = 64;

  /**
   * Once they are trimmed, so many records take 8 MB at most. Only fresh metadata shows a new
   * partition, and by default that comes every five minutes.
   */
  private static final Map<String, Object> CONSUMER =
      Map.of("max.poll.records", 16, "metadata.max.age.ms", CHECKPOINT_MS);

  /** Asks the coordinators whether the site has heard of every change of its streams. */
  public interface CatalogCheck {
    /**
     * Whether they are known to have had no catalog after this version at this reading of the
     * monotonic clock. It may wait a moment for their answer.
     */
    boolean confirms(long catalogVersion, long monotonicMs) throws InterruptedException;
  }

  private record Offer(
      PartitionBacklog backlog, PartitionBatch batch, CompletableFuture<Receipt> receipt) {}

  private final KafkaSettings kafka;
  private final KafkaSettings.Source source;
  private final SiteApi site;
  private final Supplier<CompletableFuture<Map<String, Long>>> savedBookmarks;
  private final CatalogCheck coordinators;
  private final ExtraFields extraFields;
  private final FetchShare share;
  private final RecordValue.Frames frames;

  /**
   * @param kafka has one source
   * @param sources how many this node runs at present, which share the heap
   */
  public KafkaSource(
      KafkaSettings kafka,
      IntSupplier sources,
      SiteApi site,
      Supplier<CompletableFuture<Map<String, Long>>> savedBookmarks,
      CatalogCheck coordinators) {
    this.kafka = kafka;
    this.source = kafka.sources().get(0);
    this.site = site;
    this.savedBookmarks = savedBookmarks;
    this.coordinators = coordinators;
    this.extraFields = new ExtraFields(source);
    this.share = new FetchShare(sources);
    this.frames =
        source
            .registry()
            .<RecordValue.Frames>map(
                it ->
                    new SchemaRegistry(
                            it,
                            it.authority().map(any -> WebhookClient.trusting(it)),
                            source.topic())
                        ::jsonOf)
            .orElse(RecordValue.Frames.PLAIN);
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
    Set<TopicPartition> diverged = Set.of();
    do {
      diverged = read(assignment, diverged);
    } while (!diverged.isEmpty());
  }

  /**
   * Reads from the bookmarks on, until they must be looked up again. Returns the partitions in
   * which Kafka has another record in place of the last that was read, for the next call to search.
   */
  private Set<TopicPartition> read(Assignment assignment, Set<TopicPartition> diverged)
      throws IOException, ExecutionException, InterruptedException {
    try (KafkaClients clients = KafkaClients.open(kafka, CONSUMER)) {
      Set<String> answered = ConcurrentHashMap.newKeySet();
      TrimmedFetches.install(clients.consumer(), answered, share);
      PartitionStarts starts =
          new PartitionStarts(
              clients,
              source.topic(),
              assignment,
              site.clusterMs(site.monotonicMs()),
              Schema.named(source.stream(), site.streams())
                  .map(Schema::lateMs)
                  .orElse(Time.LATEST_MS));
      Map<String, Long> saved = savedBookmarks.get().get();
      Map<TopicPartition, PartitionBacklog> backlogs =
          starts.seek(new TopicBookmarks(source.topic(), saved), diverged);
      backlogs.values().forEach(backlog -> backlog.readFramesWith(frames));
      int partitions = clients.partitionsOf(source.topic()).size();
      if (backlogs.size() < partitions) {
        LOG.warn("Of {}, only {} can be reached and are read", source.topic(), backlogs.keySet());
      }
      long countedMs = site.monotonicMs();
      Map<TopicPartition, PartitionLag> lags = new HashMap<>();
      while (assignment.lasts()) {
        fetch(clients, backlogs);
        if (!starts.stillHold()
            || backlogs.values().stream().anyMatch(PartitionBacklog::provesToBeMirror)) {
          return Set.of();
        }
        if (backlogs.values().stream().anyMatch(PartitionBacklog::hasDiverged)
            || !save(clients, backlogs, assignment)) {
          break;
        }
        if (backlogs.size() == partitions) {
          noteProgress(clients, answered, lags, assignment);
        } else {
          assignment.waitsFor(
              "a partition of %s has no leader that answers".formatted(source.topic()));
        }
        if (site.monotonicMs() - countedMs > CHECKPOINT_MS) {
          countedMs = site.monotonicMs();
          if (clients.canReachMoreOf(source.topic())) {
            break;
          }
          partitions = clients.partitionsOf(source.topic()).size();
        }
      }
      backlogs.values().removeIf(backlog -> !backlog.hasDiverged());
      return backlogs.keySet();
    }
  }

  /**
   * Call it when all that was fetched is saved. The consumer remembers an end for ever, so that
   * counts only if the partition's broker has answered since the last look.
   */
  private void noteProgress(
      KafkaClients clients,
      Set<String> answered,
      Map<TopicPartition, PartitionLag> lags,
      Assignment assignment) {
    long nowMs = site.clusterMs(site.monotonicMs());
    long reachedMs = Time.MAX_TIME;
    String obstacle = "";
    for (TopicPartition partition : clients.consumer().assignment()) {
      PartitionLag lag = lags.computeIfAbsent(partition, unknown -> new PartitionLag());
      TrimmedFetches.Standing standing = TrimmedFetches.standingOf(clients.consumer(), partition);
      if (standing != null) {
        if (TrimmedFetches.brokerOf(clients.consumer(), partition)
            .filter(answered::contains)
            .isPresent()) {
          lag.note(standing.position(), standing.end(), nowMs);
        }
        if (standing.position() >= standing.stableEnd() && standing.position() < standing.end()) {
          obstacle = "a producer's open transaction holds back the records of " + partition;
        }
      }
      reachedMs = Math.min(reachedMs, lag.reachedMs().orElse(Time.MIN_TIME));
    }
    answered.clear();
    assignment.waitsFor(obstacle);
    if (reachedMs > Time.MIN_TIME) {
      assignment.reached(reachedMs);
    }
  }

  /**
   * Reads about a batch's worth. Kafka limits only the compressed size of what it fetches, so the
   * records are unpacked a few at a time and counted here.
   */
  private void fetch(KafkaClients clients, Map<TopicPartition, PartitionBacklog> backlogs) {
    long bytes = 0;
    for (long waitMs = POLL_MS; bytes < share.bytesToUnpack(); waitMs = 0) {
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

  /** Saves what was fetched. Returns false if the bookmarks must be looked up again. */
  private boolean save(
      KafkaClients clients, Map<TopicPartition, PartitionBacklog> backlogs, Assignment assignment)
      throws IOException, ExecutionException, InterruptedException {
    extraFields.reportLosses(intake().stream(), assignment);
    writeDeadLetters(clients, backlogs.values(), assignment);
    do {
      if (!settle(offer(backlogs.values()), assignment)) {
        return false;
      }
      writeDeadLetters(clients, backlogs.values(), assignment);
      if (backlogs.values().stream().allMatch(PartitionBacklog::isEmpty)) {
        return true;
      }
    } while (assignment.lasts());
    return false;
  }

  private void writeDeadLetters(
      KafkaClients clients, Collection<PartitionBacklog> backlogs, Assignment assignment)
      throws IOException, ExecutionException, InterruptedException {
    Intake intake = intake();
    List<PartitionBatch.DeadLetter> letters =
        backlogs.stream().flatMap(backlog -> backlog.takeDeadLetters(intake).stream()).toList();
    if (!letters.isEmpty()) {
      assignment.refused(letters.size(), source.deadLetters());
      site.onRefused(source.stream(), letters.stream().map(PartitionBatch.DeadLetter::reason));
      PartitionBatch.send(letters, clients.producer(), source.deadLetters());
    }
  }

  /** Offers the site the next batch of each partition, as far as that takes little memory. */
  private List<Offer> offer(Collection<PartitionBacklog> backlogs)
      throws IOException, ExecutionException, InterruptedException {
    long fetchedMs = site.monotonicMs();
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
      Set<String> extra = batch.leftOut();
      boolean hasNewField = !extraFields.wereLeftOut(extra);
      if ((hasNewField || !batch.deadLetters().isEmpty()) && !site.isLatest(catalogVersion).get()) {
        throw new IOException("this member has only just learned of a change of streams or rules");
      }
      Batch.Bookmark move = backlog.move(batch);
      Batch events;
      // A column that is added after the coordinators' word counts only once its notice is over.
      if (!extra.isEmpty()
          && mayLackColumns(catalogVersion, fetchedMs - (hasNewField ? 0 : Time.NOTICE_MS))) {
        events =
            new Batch(KeptFields.addTo(intake.stream()), null, move, 0, extraFields.keep(batch));
      } else {
        extra.forEach(extraFields::leaveOut);
        events = new Batch(intake.stream(), null, move, 0, batch.events());
      }
      offers.add(
          new Offer(
              backlog,
              batch,
              CompletableFuture.completedFuture(events.withNotes(batch.notes()))
                  .thenCompose(it -> site.save(it, name()))));
    }
    return offers;
  }

  private boolean mayLackColumns(long catalogVersion, long monotonicMs)
      throws InterruptedException {
    return !coordinators.confirms(catalogVersion, monotonicMs);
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
        .inForm(source.form())
        .accepting(site.acceptedTimes(stream, site.monotonicMs()));
  }

  /** Waits for the site's answers, and a while longer if it is busy. The topic keeps the rest. */
  private static boolean settle(List<Offer> offers, Assignment assignment)
      throws ExecutionException, InterruptedException {
    boolean busy = false;
    for (Offer offer : offers) {
      try {
        Receipt receipt = offer.receipt().get();
        if (receipt instanceof Receipt.Refused refused) {
          offer.backlog().onRefused(refused.rows());
          continue;
        } else if (!(receipt instanceof Receipt.Saved)) {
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
