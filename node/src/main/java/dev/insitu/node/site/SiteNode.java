package dev.insitu.node.site;

import static java.util.stream.Collectors.toUnmodifiableMap;

import dev.insitu.node.alertlog.WitnessFile;
import dev.insitu.node.api.Api;
import dev.insitu.node.api.SiteApi;
import dev.insitu.node.chassis.Chassis;
import dev.insitu.node.chassis.CoreThread;
import dev.insitu.node.chassis.NodeMetrics;
import dev.insitu.node.chassis.Role;
import dev.insitu.node.config.KafkaSettings;
import dev.insitu.node.config.NodeConfig;
import dev.insitu.node.connect.Connector;
import dev.insitu.node.connect.KafkaSource;
import dev.insitu.node.console.SiteStatsReporter;
import dev.insitu.node.http.HttpServer;
import dev.insitu.node.http.Problem;
import dev.insitu.node.ingest.Intake;
import dev.insitu.node.replication.RaftLog;
import dev.insitu.node.replication.ReplicatedLog;
import dev.insitu.protocol.ClusterClock;
import dev.insitu.protocol.Message;
import dev.insitu.protocol.Topology;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Schema;
import dev.insitu.rules.probability.NegativeSums;
import dev.insitu.site.Batch;
import dev.insitu.site.BatchCodec;
import dev.insitu.site.EventPage;
import dev.insitu.site.Receipt;
import dev.insitu.site.Site;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Joins a {@link Site} to its log, its links and its clients. */
@SuppressWarnings("NullAway.Init") // No client is served before the first poll.
public final class SiteNode implements Role, ReplicatedLog.Replica, SiteApi {
  private static final Logger LOG = LoggerFactory.getLogger(SiteNode.class);
  private static final long WITNESS_SAVE_MS = 100;

  /** Leaves room in an entry for its header. */
  private static final int MAX_BATCH_BYTES = RaftLog.MAX_ENTRY_BYTES - 1024;

  /**
   * What the cache may take. The rest of the heap is for the log's buffers, the collector, a new
   * rule's index, and what the other members accept meanwhile.
   */
  private static final long CACHE_BUDGET_BYTES = Runtime.getRuntime().maxMemory() / 2;

  /**
   * How much of that is for the newest pages. At 5,000 events a second, 32 MB hold five minutes.
   */
  private static final long NEWEST_PAGES_BYTES = CACHE_BUDGET_BYTES / 8;

  /** And how much for the indexes. What they need beyond that is read from the disk. */
  private static final long INDEX_BYTES = CACHE_BUDGET_BYTES / 2;

  /** How long one poll may spend on indexing after a replay, when no client is waiting. */
  private static final long CATCH_UP_MS = 200;

  private static final String LOST_DISKS =
      "this site's disks lack events that it had acknowledged, as the coordinators know. Put back"
          + " the disks that it last ran on, or accept the loss with 'insitu force-vote %s'";

  private static final String SAVED_SINCE_LOSS =
      "this site's disks lack events that it had acknowledged, as the coordinators know, and hold"
          + " later ones that its earlier disks lack. To keep the later ones, accept the loss with"
          + " 'insitu force-vote %s', and send the earlier ones again";

  private static final String CHECKING_DISKS =
      "this site is asking the coordinators whether its disks are current";

  private final Chassis chassis;
  private final WitnessFile witness;
  private final CoreThread witnessThread;
  private final ScratchPages pages;

  private final SiteStatsReporter statsReporter;
  private final Site site;
  private final SaveQueue saves;
  private final IngestGate gate;
  private boolean leading;

  // What the HTTP thread needs to know of the core, as of its last poll.
  private volatile boolean begun;
  private volatile Optional<byte[]> entryToAcceptLoss = Optional.empty();
  private volatile Optional<Message.Incarnation> incarnation = Optional.empty();
  private volatile String lossAdvice = LOST_DISKS;
  private volatile boolean awaitsRollbackCheck;
  private volatile boolean startedWithEvents;
  private volatile Message.Catalog catalog = Message.Catalog.NONE;
  private volatile Map<Schema, NegativeSums> negativeSums = Map.of();
  private List<Rule> checkedRules = List.of();

  public SiteNode(Chassis chassis) {
    this.chassis = chassis;
    witness = new WitnessFile(chassis.config().data().resolve("witness"));
    witnessThread = chassis.newThread("witness");
    witnessThread.repeat(WITNESS_SAVE_MS, witness::save);
    NodeConfig config = chassis.config();
    statsReporter = new SiteStatsReporter(chassis.links(), chassis.links().distant());
    pages = new ScratchPages(config.data().resolve("scratch"), NEWEST_PAGES_BYTES);
    site =
        new Site(
            config.name(),
            config.topology(),
            pages,
            statsReporter,
            entry -> chassis.appends().watch(chassis.log().appendAsLeader(entry)));
    site.limitIndexes(INDEX_BYTES);
    saves = new SaveQueue(this::append, chassis::monotonicMs);
    NodeMetrics metrics = chassis.metrics();
    metrics.coreGauge("insitu_site_leading", "1 if this member leads", () -> leading ? 1 : 0);
    metrics.coreGauge("insitu_site_held_events", "Events that have not expired", site::heldEvents);
    metrics.coreGauge("insitu_site_held_bytes", "Their estimated memory", site::heldBytes);
    gate = new IngestGate(site, CACHE_BUDGET_BYTES, metrics);
    metrics.coreGauge(
        "insitu_site_unsaved_bytes", "Batches on their way to the log", saves::heldBytes);
  }

  @Override
  public ReplicatedLog openLog() throws IOException {
    return chassis.joinGroup(this, chassis.core());
  }

  @Override
  public HttpServer serve(HttpServer.Settings settings) throws IOException {
    JitWarmup.ofSite(chassis.config(), chassis.script());
    return Api.forSite(settings, this);
  }

  @Override
  public List<Connector> connectors() {
    List<Connector> connectors = new ArrayList<>();
    for (KafkaSettings kafka : chassis.config().connections().kafka().stream().toList()) {
      for (KafkaSettings.Source source : kafka.sources()) {
        connectors.add(
            new KafkaSource(kafka, source, this, () -> chassis.askUpToDate(site::bookmarks)));
      }
    }
    return connectors;
  }

  @Override
  public byte[] apply(long index, byte[] entry) {
    return site.apply(index, entry);
  }

  @Override
  public void reset() {
    begun = false;
    entryToAcceptLoss = Optional.empty();
    incarnation = Optional.empty();
    site.reset();
  }

  @Override
  public long steps() {
    return site.admission().reportingSteps();
  }

  @Override
  public Optional<Message.Incarnation> incarnation() {
    return incarnation;
  }

  @Override
  public void onGeneration(long generation) {
    LOG.warn(
        "The site's log was forced to go on after event {}. Acknowledged events may be missing there",
        site.nextSeq() - 1);
    site.onEntriesLost();
  }

  @Override
  public void onLeadership(boolean leading) {
    if (leading != this.leading) {
      LOG.info(leading ? "This member now leads its site" : "This member no longer leads its site");
    }
    this.leading = leading;

    site.onLeadership(leading);
  }

  @Override
  public boolean intercept(String from, Message message) {
    if (message instanceof Message.Probe) {
      chassis.links().send(from, site.probeAck(chassis.savingMs()));
    }
    return message instanceof Message.Probe;
  }

  @Override
  public void receive(String from, Message message) {
    if (!(message instanceof Message.KeepMark keep)) {
      site.receive(from, message);
      site.takeSuccessor().ifPresent(this::handOver);
    } else if (chassis.topology().coordinators().contains(from)) {
      chassis.links().send(from, witness.receive(keep));
    }
  }

  private void handOver(String successor) {
    LOG.warn(
        "This member reaches no coordinator or has no memory left, and asks {} to lead", successor);
    chassis.log().handOver(successor);
  }

  @Override
  public void reconfigure(Topology topology) {
    site.reconfigure(topology);
  }

  @Override
  public void poll() {
    if (chassis.clock().isSet() && chassis.log().isCaughtUp()) {
      site.poll(chassis.clock(), monotonicMs());
      if (!site.isReady()) {
        catchUp();
      }
      statsReporter.poll(
          site, leading, monotonicMs(), System.currentTimeMillis() - chassis.nowMs());
      chassis.log().trimBefore(site.trimIndex());
      compileSumChecks();
      incarnation = site.incarnation();
      catalog = site.catalog();
      chassis.rulesFileCheck().compareWith(catalog);
      startedWithEvents |= !begun && site.savedEvents() > 0;
      lossAdvice = site.hasSavedSinceLoss() ? SAVED_SINCE_LOSS : LOST_DISKS;
      entryToAcceptLoss = site.entryToAcceptLoss();
      awaitsRollbackCheck = site.awaitsRollbackCheck();
      begun = site.isReady();
      gate.poll();
    }
    saves.poll();
  }

  @Override
  public void close() {
    witnessThread.close();
    pages.close();
  }

  private void catchUp() {
    long untilMs = chassis.monotonicMs() + CATCH_UP_MS;
    for (boolean behind = true; behind && chassis.monotonicMs() < untilMs; ) {
      behind = site.catchUp();
    }
  }

  private CompletableFuture<List<Receipt>> append(List<byte[]> batches) {
    return chassis
        .log()
        .append(site.entryFor(batches, chassis.savingMs()))
        .whenCompleteAsync((result, failure) -> {}, chassis.core())
        .thenApply(BatchCodec::receipts);
  }

  @Override
  public Optional<String> whyNotReady() {
    return chassis.whyNotReady();
  }

  @Override
  public void forceVote(String node) {
    boolean leavesOtherLog = chassis.log().knowsOfOtherLog() && chassis.log().leader().isPresent();
    Optional<byte[]> entry =
        entryToAcceptLoss.or(
            () -> incarnation.filter(own -> leavesOtherLog).map(Site::entryToAcceptLoss));
    if (entry.isEmpty() || !node.equals(chassis.config().name())) {
      chassis.forceVote(node);
      return;
    }
    LOG.warn("The operator accepts the loss of all that this site had saved and its log lacks");
    chassis
        .log()
        .append(entry.get())
        .whenComplete(
            (result, failure) -> {
              if (failure != null) {
                LOG.error(
                    "That may not have reached the log. If so, run the command again", failure);
              }
            });
  }

  @Override
  public Optional<String> warning() {
    return gate.warning();
  }

  @Override
  public Optional<String> hindrance() {
    if (!chassis.knowsTime()) {
      return Optional.of("this member is asking the coordinators for the time");
    }
    return chassis
        .hindrance()
        .or(() -> entryToAcceptLoss.map(entry -> lossAdvice.formatted(chassis.config().name())))
        .or(() -> begun ? Optional.empty() : Optional.of("this site is starting its log"))
        .or(() -> awaitsRollbackCheck ? Optional.of(CHECKING_DISKS) : Optional.empty())
        .or(
            () ->
                catalog.version() > 0
                    ? Optional.empty()
                    : Optional.of(
                        "this site is new, and waits for the coordinators to send the streams"));
  }

  @Override
  public CompletableFuture<Receipt> save(Batch batch, String source) {
    byte[] encoded = BatchCodec.encode(batch);
    if (encoded.length > MAX_BATCH_BYTES) {
      throw Problem.tooLarge("the batch is too large to save at once: send it in parts")
          .with("max_events", batch.events().size() / 2);
    }
    CompletableFuture<Receipt> receipt =
        chassis.core().ask(() -> enqueue(batch, encoded, source)).thenCompose(Function.identity());
    return chassis.forClient(receipt, SaveQueue.UNCONFIRMED);
  }

  private CompletableFuture<Receipt> enqueue(Batch batch, byte[] encoded, String source) {
    if (batch.identity() == null || site.receiptFor(batch.identity()).isEmpty()) {
      Optional<String> removal = chassis.removal();
      if (removal.isPresent()) {
        throw Problem.unavailable(removal.get());
      }
      gate.admit(batch, encoded.length, source);
    }
    return saves.save(encoded, batch.identity() != null);
  }

  @Override
  public CompletableFuture<Optional<Receipt>> receiptFor(Batch.Identity identity) {
    return chassis.askUpToDate(() -> site.receiptFor(identity));
  }

  @Override
  public CompletableFuture<EventPage> read(String stream, long fromSeq, int limit) {
    return chassis.askUpToDate(() -> site.read(stream, fromSeq, limit));
  }

  @Override
  public long catalogVersion() {
    return catalog.version();
  }

  @Override
  public CompletableFuture<Boolean> isLatest(long catalogVersion) {
    return chassis.askUpToDate(() -> site.catalog().version() == catalogVersion);
  }

  @Override
  public NegativeSums negativeSums(Schema stream) {
    return negativeSums.getOrDefault(stream, NegativeSums.NONE);
  }

  /** A rule holds its stream's columns, so a new column makes a new rule too. */
  private void compileSumChecks() {
    List<Rule> rules = site.rules();
    if (!rules.equals(checkedRules)) {
      checkedRules = rules;
      negativeSums =
          rules.stream()
              .map(Rule::stream)
              .distinct()
              .collect(
                  toUnmodifiableMap(stream -> stream, stream -> NegativeSums.of(stream, rules)));
    }
  }

  @Override
  public boolean startedWithEvents() {
    return startedWithEvents;
  }

  @Override
  public String site() {
    return chassis.config().group().name();
  }

  @Override
  public List<Schema> streams() {
    return catalog.streams();
  }

  @Override
  public long monotonicMs() {
    return chassis.monotonicMs();
  }

  @Override
  public long clusterMs(long monotonicMs) {
    return chassis.clock().now(monotonicMs);
  }

  @Override
  public OptionalLong lastShiftMs(Batch.Sender sender) {
    return site.senderShifts().of(sender);
  }

  @Override
  public Intake.Times acceptedTimes(long monotonicMs) {
    ClusterClock clock = chassis.clock();
    return Intake.Times.between(clock.notAhead(monotonicMs), clock.notBehind(monotonicMs));
  }

  @Override
  public Message.Catalog catalog() {
    return catalog;
  }

  @Override
  public PrometheusRegistry metrics() {
    return chassis.metrics().registry();
  }
}
