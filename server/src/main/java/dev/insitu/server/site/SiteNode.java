package dev.insitu.server.site;

import dev.insitu.api.console.SiteStatsReporter;
import dev.insitu.api.http.HttpServer;
import dev.insitu.api.http.Problem;
import dev.insitu.api.routes.Api;
import dev.insitu.api.routes.Seen;
import dev.insitu.api.routes.SiteApi;
import dev.insitu.connectors.KafkaSource;
import dev.insitu.host.config.Caller;
import dev.insitu.host.config.NodeConfig;
import dev.insitu.ingest.Intake;
import dev.insitu.protocol.clock.ClusterClock;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.cluster.Timeouts;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.proto.EventQuestions;
import dev.insitu.protocol.proto.ListPageQuestion;
import dev.insitu.protocol.proto.MessageBody;
import dev.insitu.replication.ReplicatedLog;
import dev.insitu.replication.disk.DamagedFileException;
import dev.insitu.rules.Schema;
import dev.insitu.rules.TableSchema;
import dev.insitu.server.alertlog.KeptNote;
import dev.insitu.server.alertlog.WitnessFile;
import dev.insitu.server.audit.ForcedVotes;
import dev.insitu.server.connect.SiteSources;
import dev.insitu.server.runtime.CoreThread;
import dev.insitu.server.runtime.Jit;
import dev.insitu.server.runtime.NodeMetrics;
import dev.insitu.server.runtime.NodeRuntime;
import dev.insitu.server.runtime.RocksDbFiles;
import dev.insitu.server.runtime.Role;
import dev.insitu.site.EntryDraft;
import dev.insitu.site.Site;
import dev.insitu.site.ids.IdLimits;
import dev.insitu.site.list.SiteLists;
import dev.insitu.site.log.Batch;
import dev.insitu.site.log.BatchCodec;
import dev.insitu.site.log.MissingStateException;
import dev.insitu.site.log.Receipt;
import dev.insitu.site.log.SavedBatch;
import dev.insitu.site.lookup.LookupServer;
import dev.insitu.site.store.EventPage;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Joins a {@link Site} to its log, its links and its clients. */
@SuppressWarnings("NullAway.Init") // No client is served before the first poll.
public final class SiteNode implements Role, ReplicatedLog.Replica, SiteApi {
  private static final Logger LOG = LoggerFactory.getLogger(SiteNode.class);
  private static final long WITNESS_RETRY_MS = 1_000;

  /**
   * Waking a thread costs more than most polls do, so a member that awaits nothing polls seldom.
   */
  private static final long RESTING_POLL_MS = 100;

  /** A message may start timers, which are attended to for so long. */
  private static final long ATTENTIVE_MS = 1_000;

  /**
   * What the cache may take. The rest of the heap is for the log's buffers, the collector, a new
   * rule's index, and what the other members accept meanwhile.
   */
  private static final long CACHE_BUDGET_BYTES = Runtime.getRuntime().maxMemory() / 2;

  /**
   * How much of that is for the newest pages. At 5,000 events a second, 32 MB hold five minutes. A
   * large heap gives them more, as its site has no time to spare for reading rows from files.
   */
  private static final long NEWEST_PAGES_BYTES =
      CACHE_BUDGET_BYTES / 8 + Math.max(0, CACHE_BUDGET_BYTES - (1L << 30)) / 4;

  /** Short lists stay in memory, and long ones are read from the disk. */
  private static final long LIST_PAGES_BYTES = 4 << 20;

  /** The same for their edits and expiries. */
  private static final long LIST_EDITS_BYTES = 4 << 20;

  /** Enough for the last full table of ids, which so needs no wait for the disk. */
  private static final long ID_PAGES_BYTES = 4 << 20;

  /** How long one poll may spend on indexing after a replay, when no client is waiting. */
  private static final long CATCH_UP_MS = 200;

  private static final String ASKING_FOR_TIME =
      "this member is asking the coordinators for the time";

  private static final String LOST_DISKS =
      "this site's disks lack events that it had acknowledged, as the coordinators or a sender know. Put back"
          + " the disks that it last ran on, or accept the loss with 'insitu force-vote %s'";

  private static final String SAVED_SINCE_LOSS =
      "this site's disks lack events that it had acknowledged, as the coordinators or a sender know, and hold"
          + " later ones that its earlier disks lack. To keep the later ones, accept the loss with"
          + " 'insitu force-vote %s', and send the earlier ones again";

  private static final String CHECKING_DISKS =
      "this site is asking the coordinators whether its disks are current";

  private final NodeRuntime runtime;
  private final WitnessFile witness;
  private final KeptNote note = new KeptNote();
  private final CoreThread witnessThread;
  private final ScratchPages pages;
  private final ScratchPages listPages;
  private final SpillingStore listEdits;
  private final ScratchPages idPages;
  private final ArchiveStore archives;

  private final SiteStatsReporter statsReporter;
  private final Site site;
  private final BatchHandover handover = new BatchHandover();
  private final SaveQueue saves;
  private final SenderWitnesses senders;
  private final IngestGate gate;
  private final LackedLists lackedLists;
  private final TooOldRows tooOldRows;
  private final SkippedRows skippedRows;
  private final CatalogQuestions catalogQuestions;
  private final ForcedVotes forcedVotes;
  private final LookupServer lookups = new LookupServer(System::nanoTime);
  private final BacktestWorker backtests;
  private final Freshness freshness;
  private final SiteSources sources;
  private boolean leading;
  private boolean owesRehearsal = Jit.hasOptimizer();
  private long polledMs;
  private long attentiveUntilMs = Long.MIN_VALUE;

  // What the HTTP thread needs to know of the core, as of its last poll.
  private volatile boolean begun;
  private volatile Optional<byte[]> entryToAcceptLoss = Optional.empty();
  private volatile Optional<Message.Incarnation> incarnation = Optional.empty();
  private volatile String lossAdvice = LOST_DISKS;
  private volatile boolean awaitsRollbackCheck;
  private volatile boolean startedWithEvents;
  private volatile Message.Catalog catalog = Message.Catalog.NONE;

  public SiteNode(NodeRuntime runtime) {
    this.runtime = runtime;
    witness = new WitnessFile(runtime.config().data().resolve("witness"));
    witnessThread = runtime.newThread("witness");
    witnessThread.repeat(WITNESS_RETRY_MS, witness::save);
    NodeConfig config = runtime.config();
    statsReporter = new SiteStatsReporter(runtime.links(), runtime.links().distant());
    pages = new ScratchPages(config.data().resolve("scratch"), NEWEST_PAGES_BYTES);
    site =
        new Site(
            config.name(),
            config.topology(),
            pages,
            statsReporter,
            LateMoves.ifAsked(
                entry -> runtime.appends().watch(runtime.log().appendAsLeader(entry)),
                runtime.core()));
    listPages = ScratchPages.mapped(config.data().resolve("scratch-lists"), LIST_PAGES_BYTES);
    listEdits = new SpillingStore(config.data().resolve("scratch-edits"), LIST_EDITS_BYTES);
    site.keepListsOn(listPages, listEdits);
    idPages = new ScratchPages(config.data().resolve("scratch-ids"), ID_PAGES_BYTES);
    site.keepIdsOn(idPages, IdLimits.USUAL);
    archives = new ArchiveStore(config.data().resolve("archive"));
    site.keepArchivesIn(archives);
    freshness = new Freshness(() -> runtime.log().barrier(), runtime::monotonicMs);
    catalogQuestions = new CatalogQuestions(runtime);
    sources =
        new SiteSources(
            runtime,
            this::level,
            (kafka, count) ->
                new KafkaSource(
                    kafka,
                    count,
                    this,
                    () -> runtime.askUpToDate(site::bookmarks),
                    catalogQuestions));
    forcedVotes = new ForcedVotes(runtime);
    senders = new SenderWitnesses(runtime, site);
    backtests =
        new BacktestWorker(
            site,
            runtime.core(),
            () -> runtime.askUpToDate(() -> true),
            BacktestWorker.newThread(),
            runtime.links());
    saves = new SaveQueue(this::append, runtime::monotonicMs);
    NodeMetrics metrics = runtime.metrics();
    metrics.coreGauge("insitu_site_leading", "1 if this member leads", () -> leading ? 1 : 0);
    metrics.coreGauge("insitu_site_held_events", "Events that have not expired", site::heldEvents);
    metrics.coreGauge("insitu_site_held_bytes", "Their estimated memory", site::heldBytes);
    metrics.coreGauge(
        "insitu_site_list_bytes",
        "The part of that which lists take",
        () -> site.lists().heldBytes());
    metrics.coreGauge(
        "insitu_site_report_bytes", "What the latest reports take besides", site::reportBytes);
    metrics.coreGauge(
        "insitu_site_archive_bytes",
        "What the events of long rules take on the disk",
        archives::bytes);
    metrics.coreGauge(
        "insitu_site_held_ids", "Ids of records by which repeats are known", site::heldIds);
    metrics.coreCounter(
        "insitu_site_overdue_beats_total",
        "Beats that it said were over half a second late",
        site::overdueBeats);
    skippedRows = new SkippedRows(metrics.registry());
    gate = new IngestGate(site, CACHE_BUDGET_BYTES, runtime.heap()::isFull, metrics);
    lackedLists = new LackedLists(runtime.monotonicMs());
    tooOldRows = new TooOldRows(metrics, runtime::monotonicMs);
    metrics.coreGauge(
        "insitu_site_unsaved_bytes", "Batches on their way to the log", saves::heldBytes);
  }

  @Override
  public ReplicatedLog openLog() throws IOException {
    return runtime.joinGroup(this, runtime.core());
  }

  @Override
  public HttpServer serve(HttpServer.Settings settings) throws IOException {
    runtime
        .newThread("overdue")
        .repeat(
            Timeouts.OVERDUE_CHECK_MS,
            () -> site.tellIfOverdue(runtime.savingMs(), runtime.links()));
    JitWarmup.ofSite(runtime.config(), runtime.script());
    return Api.forSite(settings, this);
  }

  @Override
  public void startConnectors() {
    sources.start();
  }

  @Override
  public byte[] apply(long index, byte[] entry) {
    byte[] result;
    try {
      result = site.apply(index, entry);
    } catch (MissingStateException missing) {
      throw rejectSnapshot(new IOException(missing.getMessage(), missing));
    }
    if (begun) {
      runtime.pollWithin(pauseMs());
    }
    return result;
  }

  @Override
  public void reset() {
    begun = false;
    entryToAcceptLoss = Optional.empty();
    incarnation = Optional.empty();
    site.reset();
  }

  @Override
  public void saveCarried(Path folder) throws IOException {
    try {
      archives.saveCopy(folder);
    } catch (UncheckedIOException failure) {
      runtime.core().fail(failure);
      throw failure;
    }
  }

  @Override
  public void loadCarried(Path folder) {
    try {
      archives.loadCopy(folder);
    } catch (DamagedFileException damage) {
      throw rejectSnapshot(damage);
    }
  }

  /** Throwing the result makes the node start anew, from another member's snapshot. */
  private UncheckedIOException rejectSnapshot(IOException reason) {
    try {
      runtime.log().rejectSnapshot();
    } catch (IOException failure) {
      reason.addSuppressed(failure);
    }
    return new UncheckedIOException(reason);
  }

  @Override
  public void checkSnapshotFile(Path file) throws IOException {
    try {
      RocksDbFiles.check(file);
    } catch (IOException damage) {
      onSnapshotDamaged(damage);
      throw damage;
    }
  }

  /** A snapshot's table files are the archive's own, so the node starts anew from a sound one. */
  @Override
  public void onSnapshotDamaged(IOException damage) {
    runtime.core().fail(new UncheckedIOException(damage));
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
    attend();
  }

  @Override
  public boolean intercept(String from, Message message) {
    if (message instanceof Message.Probe) {
      site.answerProbe(from, runtime.savingMs(), runtime.links());
    }
    return message instanceof Message.Probe;
  }

  @Override
  public void receive(String from, Message message) {
    attend();
    if (message instanceof Message.Envelope envelope && envelope.body().hasEventQuestions()) {
      lookUp(from, envelope.body().getEventQuestions());
    } else if (message instanceof Message.Envelope envelope && envelope.body().hasCatalogAnswer()) {
      catalogQuestions.receive(from, envelope.body().getCatalogAnswer());
    } else if (message instanceof Message.Envelope envelope
        && envelope.body().hasSiteConnectors()) {
      sources.receive(from, envelope.body().getSiteConnectors());
    } else if (message instanceof Message.Envelope envelope
        && envelope.body().hasConnectorDeposit()) {
      sources.receive(from, envelope.body().getConnectorDeposit());
    } else if (message instanceof Message.Envelope envelope && envelope.body().hasForcedVote()) {
      witnessThread.execute(() -> forcedVotes.confirm(from, envelope.body().getForcedVote()));
    } else if (message instanceof Message.Envelope envelope
        && envelope.body().hasBacktestQuestion()) {
      if (mayShowEventsTo(from)) {
        backtests.receive(from, envelope.body().getBacktestQuestion());
      }
    } else if (message instanceof Message.Envelope envelope
        && envelope.body().hasListPageQuestion()) {
      sendListPage(from, envelope.body().getListPageQuestion());
    } else if (message instanceof Message.Envelope envelope && envelope.body().hasLogNote()) {
      if (runtime.topology().coordinators().contains(from)) {
        note.receive(envelope.body().getLogNote())
            .ifPresent(kept -> runtime.links().send(from, kept));
      }
    } else if (!(message instanceof Message.KeepMark keep)) {
      site.receive(from, message);
      site.takeSuccessor().ifPresent(this::handOver);
    } else if (runtime.topology().coordinators().contains(from)) {
      runtime.links().send(from, witness.receive(keep));
      witnessThread.execute(witness::save);
    }
  }

  /** A member that can't show all that its site has acknowledged says nothing, and another does. */
  private boolean mayShowEventsTo(String node) {
    return runtime.topology().coordinators().contains(node) && hindrance().isEmpty();
  }

  private void lookUp(String coordinator, EventQuestions questions) {
    if (mayShowEventsTo(coordinator)) {
      var unused =
          runtime
              .askUpToDate(() -> site.lookUp(lookups, questions))
              .thenAccept(
                  answers -> answers.ifPresent(it -> runtime.links().send(coordinator, it)));
    }
  }

  private void sendListPage(String coordinator, ListPageQuestion question) {
    if (mayShowEventsTo(coordinator)) {
      MessageBody page =
          MessageBody.newBuilder().setListPage(site.lists().answer(question)).build();
      runtime.links().send(coordinator, new Message.Envelope(page));
    }
  }

  private void handOver(String successor) {
    LOG.warn(
        "This member reaches no coordinator or has no memory left, and asks {} to lead", successor);
    runtime.log().handOver(successor);
  }

  @Override
  public void reconfigure(Topology topology) {
    site.reconfigure(topology);
  }

  @Override
  public void poll() {
    if (runtime.clock().isSet() && runtime.log().isCaughtUp()) {
      polledMs = runtime.savingMs();
      site.poll(runtime.clock(), monotonicMs());
      if (runtime.clock().isInDoubt()) {
        saves.doubtDates();
      }
      if (!site.isReady()) {
        catchUp();
      }
      statsReporter.poll(
          site, leading, monotonicMs(), System.currentTimeMillis() - runtime.nowMs());
      runtime.log().trimBefore(site.trimIndex());
      incarnation = site.incarnation();
      catalog = site.catalog();
      runtime.rulesFileCheck().compareWith(catalog);
      startedWithEvents |= !begun && site.savedEvents() > 0;
      lossAdvice = site.hasSavedSinceLoss() ? SAVED_SINCE_LOSS : LOST_DISKS;
      entryToAcceptLoss = site.entryToAcceptLoss();
      awaitsRollbackCheck = site.awaitsRollbackCheck();
      begun = site.isReady();
      gate.poll(monotonicMs());
      lackedLists.poll(site.lists(), monotonicMs());
      rehearseLookups();
    }
    saves.poll();
    backtests.poll();
    forcedVotes.tellCoordinators();
  }

  private void rehearseLookups() {
    List<String> filled = catalog.extras().getFilledListsList();
    if (owesRehearsal && begun && !filled.isEmpty() && runtime.identities().knowsOfASwitch()) {
      owesRehearsal = false;
      new LookupWarmup(filled.get(0), site.lists().entries(filled.get(0), "", 100))
          .runInBackground(this);
    }
  }

  @Override
  public long pauseMs() {
    if (!begun || !runtime.log().isCaughtUp()) {
      return NodeRuntime.POLL_MS;
    } else if (site.owesIndex()) {
      return 1;
    }
    boolean waits = saves.hasWaiting() || site.awaitsPoll() || monotonicMs() < attentiveUntilMs;
    long pauseMs = waits ? NodeRuntime.POLL_MS : RESTING_POLL_MS;
    Topology topology = runtime.topology();
    long toBeatMs = topology.timeOf(topology.beatOf(polledMs)) + 1 - runtime.savingMs();
    return leading ? Math.max(1, Math.min(pauseMs, toBeatMs)) : pauseMs;
  }

  private void attend() {
    attentiveUntilMs = monotonicMs() + ATTENTIVE_MS;
    runtime.pollWithin(NodeRuntime.POLL_MS);
  }

  @Override
  public void close() {
    sources.close();
    witnessThread.close();
    pages.close();
    listPages.close();
    listEdits.close();
    idPages.close();
    archives.close();
  }

  private void catchUp() {
    long untilMs = runtime.monotonicMs() + CATCH_UP_MS;
    for (boolean behind = true; behind && runtime.monotonicMs() < untilMs; ) {
      behind = site.catchUp();
    }
  }

  private CompletableFuture<List<Receipt>> append(List<byte[]> batches) {
    CompletableFuture<byte[]> entry = new CompletableFuture<>();
    finish(site.draft(batches), monotonicMs(), entry);
    return entry
        .thenCompose(runtime.log()::append)
        .whenCompleteAsync((result, failure) -> {}, runtime.core()::executeAtOnce)
        .thenApply(BatchCodec::receipts);
  }

  private void finish(EntryDraft draft, long sinceMs, CompletableFuture<byte[]> entry) {
    if (draft.advance()) {
      runtime.core().execute(() -> finish(draft, sinceMs, entry));
    } else if (saves.doubts(sinceMs)) {
      entry.completeExceptionally(Problem.unavailable(ASKING_FOR_TIME));
    } else {
      entry.complete(site.entryFor(draft, runtime.savingMs()));
    }
  }

  @Override
  public Optional<String> whyNotReady() {
    return runtime.whyNotReady();
  }

  @Override
  public void forceVote(String node) {
    boolean leavesOtherLog = runtime.log().knowsOfOtherLog() && runtime.log().leader().isPresent();
    Optional<byte[]> entry =
        entryToAcceptLoss.or(
            () -> incarnation.filter(own -> leavesOtherLog).map(Site::entryToAcceptLoss));
    if (entry.isEmpty() || !node.equals(runtime.config().name())) {
      runtime.forceVote(node);
      return;
    }
    LOG.warn("The operator accepts the loss of all that this site had saved and its log lacks");
    runtime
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
  public void auditForcedVote(Caller by) {
    forcedVotes.add(by);
  }

  @Override
  public Optional<String> warning() {
    return gate.warning().or(lackedLists::warning).or(tooOldRows::warning).or(sources::warning);
  }

  @Override
  public void onRefused(String stream, Stream<String> reasons) {
    tooOldRows.count(stream, reasons.filter(Intake.Times::tellsOfAge).count());
  }

  @Override
  public Optional<String> hindrance() {
    if (!runtime.knowsTime()) {
      return Optional.of(ASKING_FOR_TIME);
    }
    return runtime
        .hindrance()
        .or(() -> entryToAcceptLoss.map(entry -> lossAdvice.formatted(runtime.config().name())))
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
    return save(batch, source, Optional.empty());
  }

  @Override
  public Optional<Seen> seenOf(SavedBatch saved) {
    return senders.seenOf(saved);
  }

  @Override
  public CompletableFuture<Receipt> save(Batch batch, String source, Optional<Seen> last) {
    return runtime.forClient(
        handover.pass(site(), batch, (compact, encoded) -> offer(compact, encoded, source, last)),
        SaveQueue.UNCONFIRMED);
  }

  private CompletableFuture<Receipt> offer(
      Batch batch, byte[] encoded, String source, Optional<Seen> last) {
    Supplier<CompletableFuture<Receipt>> checked =
        () ->
            last.filter(senders::lacks).isEmpty()
                ? enqueue(batch, encoded, source)
                : senders
                    .confirm(last.get())
                    .thenComposeAsync(held -> enqueue(batch, encoded, source), runtime.core());
    // Such a row is refused for good unless its id is known, so this member must know them all.
    boolean mustBeCurrent = batch.notes() != null && batch.notes().hasUntimelyRows();
    return (mustBeCurrent ? runtime.askUpToDate(checked) : runtime.core().ask(checked))
        .thenCompose(Function.identity());
  }

  private CompletableFuture<Receipt> enqueue(Batch batch, byte[] encoded, String source) {
    boolean isNew = batch.identity() == null || site.receiptFor(batch.identity()).isEmpty();
    if (isNew) {
      Optional<String> removal = runtime.removal();
      if (removal.isPresent()) {
        throw Problem.unavailable(removal.get());
      } else if (runtime.clock().isInDoubt()) {
        throw Problem.unavailable(ASKING_FOR_TIME);
      }
      gate.admit(batch, encoded.length, source);
    }
    CompletableFuture<Receipt> receipt = saves.save(encoded, batch.identity() != null);
    runtime.pollWithin(pauseMs());
    return isNew ? receipt.thenApply(it -> skippedRows.count(batch.stream(), it)) : receipt;
  }

  @Override
  public CompletableFuture<Optional<Receipt>> receiptFor(Batch.Identity identity) {
    return runtime.askUpToDate(() -> site.receiptFor(identity));
  }

  @Override
  public CompletableFuture<Boolean> knowsKeyOf(Batch.Identity identity) {
    return runtime.core().ask(() -> site.receiptFor(identity).isPresent());
  }

  @Override
  public CompletableFuture<EventPage> read(String stream, long fromSeq, int limit) {
    return runtime.askUpToDate(() -> site.read(stream, fromSeq, limit));
  }

  @Override
  public FeatureLevel level() {
    return catalog.level();
  }

  @Override
  public long catalogVersion() {
    return catalog.version();
  }

  @Override
  public CompletableFuture<Boolean> isLatest(long catalogVersion) {
    return runtime.askUpToDate(() -> site.catalog().version() == catalogVersion);
  }

  @Override
  public CompletableFuture<Boolean> mayBeOutdated(long catalogVersion, long monotonicMs) {
    return catalogQuestions.doubts(catalogVersion, monotonicMs - Time.NOTICE_MS);
  }

  @Override
  public boolean startedWithEvents() {
    return startedWithEvents;
  }

  @Override
  public String site() {
    return runtime.config().group().name();
  }

  @Override
  public List<Schema> streams() {
    return catalog.streams().stream().map(Schema::declared).toList();
  }

  @Override
  public List<TableSchema> tableSchemas() {
    return catalog.tables();
  }

  @Override
  public CompletableFuture<List<SiteApi.ListCopy>> lists(String list, String after, int limit) {
    return runtime.askUpToDate(
        () -> {
          SortedSet<String> names = site.lists().names();
          names.addAll(runtime.script().lists());
          catalog.extras().getTablesList().forEach(text -> names.add(TableSchema.nameIn(text)));
          site.rules().inForce().forEach(rule -> names.addAll(rule.namedLists()));
          return names.stream()
              .map(
                  name ->
                      ListCopies.of(
                          site.lists(), catalog, name, after, name.equals(list) ? limit : 0))
              .toList();
        });
  }

  @Override
  public CompletableFuture<SiteLists.Found> findEntry(String list, String text, boolean prefix) {
    return freshness
        .check()
        .thenApply(
            isFresh -> {
              SiteLists.Found found = site.lists().find(list, text, prefix);
              // A member that begins anew has no lists, so this is asked afterwards.
              if (!isFresh || !begun || catalog.version() == 0) {
                throw Problem.unavailable(
                    hindrance().orElse("this member is over a second behind its site's leader"));
              }
              return LackedLists.require(catalog, list, found);
            });
  }

  @Override
  public long monotonicMs() {
    return runtime.monotonicMs();
  }

  @Override
  public long clusterMs(long monotonicMs) {
    return runtime.clock().now(monotonicMs);
  }

  @Override
  public OptionalLong lastShiftMs(Batch.Sender sender) {
    return site.senderShifts().of(sender);
  }

  @Override
  public Intake.Times acceptedTimes(Schema stream, long monotonicMs) {
    ClusterClock clock = runtime.clock();
    return Intake.Times.between(clock.notAhead(monotonicMs), clock.notBehind(monotonicMs), stream);
  }

  @Override
  public Message.Catalog catalog() {
    return catalog;
  }

  @Override
  public PrometheusRegistry metrics() {
    return runtime.metrics().registry();
  }
}
