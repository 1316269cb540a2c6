package dev.insitu.server.coordinator;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.insitu.api.console.Explanation;
import dev.insitu.api.console.OverviewCollector;
import dev.insitu.api.health.HealthCollector;
import dev.insitu.api.http.FeatureGate;
import dev.insitu.api.http.HttpServer;
import dev.insitu.api.http.Problem;
import dev.insitu.api.routes.Api;
import dev.insitu.api.routes.AuditApi;
import dev.insitu.api.routes.BacktestsApi;
import dev.insitu.api.routes.BackupsApi;
import dev.insitu.api.routes.CasesApi;
import dev.insitu.api.routes.CoordinatorApi;
import dev.insitu.api.routes.CoordinatorApi.Asked;
import dev.insitu.api.routes.CoordinatorApi.Deletion;
import dev.insitu.api.routes.KeySpelling;
import dev.insitu.api.routes.ListsApi;
import dev.insitu.api.routes.Seen;
import dev.insitu.api.routes.TokensApi;
import dev.insitu.connectors.Connector;
import dev.insitu.connectors.KafkaSink;
import dev.insitu.connectors.Webhook;
import dev.insitu.coordinator.Coordinator;
import dev.insitu.coordinator.alerts.AlertCounts;
import dev.insitu.coordinator.alerts.AlertFilter;
import dev.insitu.coordinator.alerts.AlertPage;
import dev.insitu.coordinator.alerts.OlderPage;
import dev.insitu.coordinator.backtest.TaskCourier;
import dev.insitu.coordinator.catalog.HeldRules;
import dev.insitu.coordinator.catalog.RuleHistory;
import dev.insitu.coordinator.catalog.RuleSet;
import dev.insitu.coordinator.catalog.RuleStatus;
import dev.insitu.coordinator.ingress.Progress;
import dev.insitu.coordinator.investigation.EventSearch;
import dev.insitu.coordinator.investigation.Findings;
import dev.insitu.coordinator.investigation.Investigator;
import dev.insitu.coordinator.liveness.ClusterView;
import dev.insitu.coordinator.liveness.LivenessTracker;
import dev.insitu.coordinator.liveness.Timeouts;
import dev.insitu.coordinator.log.AlertLogStateMachine;
import dev.insitu.coordinator.memory.MemoryBudget;
import dev.insitu.host.config.Caller;
import dev.insitu.host.config.Connections;
import dev.insitu.host.config.KafkaSettings;
import dev.insitu.host.config.NodeConfig;
import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.cluster.SiteList;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.KeyStatus;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Overview;
import dev.insitu.protocol.message.PendingPage;
import dev.insitu.protocol.message.PendingWindow;
import dev.insitu.replication.ReplicatedLog;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Severity;
import dev.insitu.rules.Shadow;
import dev.insitu.server.alertlog.AlertLogService;
import dev.insitu.server.audit.AuditService;
import dev.insitu.server.backup.BackupService;
import dev.insitu.server.cases.CaseService;
import dev.insitu.server.identity.TokenService;
import dev.insitu.server.list.ListService;
import dev.insitu.server.runtime.CoreThread;
import dev.insitu.server.runtime.NodeMetrics;
import dev.insitu.server.runtime.NodeRuntime;
import dev.insitu.server.runtime.Role;
import dev.insitu.transport.CertifiedCatalogs;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Joins a {@link Coordinator} to the alert log, its links and its clients. */
public final class CoordinatorNode implements Role, CoordinatorApi {
  private static final Logger LOG = LoggerFactory.getLogger(CoordinatorNode.class);
  private static final String FILES_DISAGREE =
      "the coordinators' rules files differ, and the cluster starts only once most of them have the same";
  private static final String NO_ACTIVE_LOCATION =
      "no location of coordinators is known to be active";

  private static final long BUDGET_BYTES = MemoryBudget.bytesFor(Runtime.getRuntime().maxMemory());

  private final NodeRuntime runtime;
  private final AlertLogService logService;
  private final RuleChanges ruleChanges;
  private final ListService lists;
  private final BackupService backups;
  private final CaseService cases;
  private final AuditService audit;
  private final TokenService tokens;
  private final OverviewCollector overviews;
  private final InvestigationService investigations;
  private final BacktestService backtests;
  private final ScratchFile scratch;
  private final WorkerPool workers;
  private final RocksDbKeyDisk keyDisk;
  private final CoreThread livenessThread;
  private final Coordinator coordinator;
  private final LagMonitor lags;
  private final DetectionMetrics detection;
  private OptionalLong lossFoundMs = OptionalLong.empty();
  private SiteList sites;
  private boolean tracking;
  private boolean active;
  private long shards;
  private List<String> unreachable = List.of();

  /** Whether it has ever been ready, and so knows the cluster's rules and time. */
  private boolean begun;

  private volatile boolean ready;
  private volatile boolean filesDisagree;

  public CoordinatorNode(NodeRuntime runtime) throws IOException {
    this.runtime = runtime;
    logService = new AlertLogService(runtime);
    keyDisk =
        new RocksDbKeyDisk(
            runtime.config().data().resolve("scratch"), RocksDbKeyDisk.RESERVE_BYTES);
    scratch = new ScratchFile(runtime.config().data().resolve("scratch/large-keys"));

    workers =
        new WorkerPool(
            Runtime.getRuntime().availableProcessors(),
            Runtime.getRuntime().maxMemory() / 4,
            runtime.core()::fail);
    livenessThread = runtime.newThread("liveness");
    coordinator = newCoordinator();
    sites = coordinator.siteList();
    investigations = new InvestigationService(runtime, () -> Set.copyOf(view().unheard()));
    backtests = new BacktestService(runtime, () -> Set.copyOf(view().unheard()));

    audit = new AuditService(runtime, logService.state());
    tokens = new TokenService(runtime, logService.state(), audit);
    ruleChanges = new RuleChanges(runtime, this::alertLog, audit);
    lists = new ListService(runtime, this::alertLog, audit);
    backups = new BackupService(runtime, logService, audit);
    cases = new CaseService(runtime, logService.state(), audit);
    CostMonitor costs =
        new CostMonitor(runtime.config().name(), runtime.metrics().registry(), LOG::warn);
    runtime
        .metrics()
        .onCopy(
            () -> {
              costs.retainRules(logService.state().ruleSet().held().names());
              costs.sample(coordinator.ownedShards(), coordinator.stats(), runtime.nowMs());
            });
    overviews =
        new OverviewCollector(
            runtime.config().name(),
            runtime::topology,
            runtime.links(),
            () -> coordinator.liveness().view().assignment().members(),
            () -> coordinator.contacts(),
            costs::costs);
    NodeMetrics metrics = runtime.metrics();
    metrics.coreGauge(
        "insitu_coordinator_active",
        "1 if it is a live member of the active location",
        () -> active ? 1 : 0);
    lags = new LagMonitor(runtime.topology().beatMs(), metrics.registry());
    coordinator.onAlert(lags::onAlert);
    detection = new DetectionMetrics(metrics, runtime::monotonicMs);
    metrics.onCopy(this::sampleLags);
    ShardMetrics.describe(metrics, coordinator, BUDGET_BYTES);
    metrics.coreGauge(
        "insitu_alert_log_loss_timestamp_seconds",
        "When the log was last found to have been restored or emptied, or 0",
        () -> lossFoundMs.orElse(0) / 1000);
    metrics.coreGauge("insitu_unreachable_sites", "Sites not heard", () -> unreachable.size());
  }

  private void sampleLags() {
    long nowMs = runtime.nowMs();
    List<String> rules =
        logService.state().rules().stream()
            .map(it -> it.rule().name())
            .filter(name -> !Shadow.isShadow(name))
            .toList();
    Progress progress = coordinator.progress(nowMs);
    lags.sample(progress, coordinator.stats(), rules, nowMs);
    boolean fit =
        hindrance().isEmpty()
            && runtime.log().unavailability().isEmpty()
            && view().unheard().size() < sites.names().size();
    detection.sample(fit, coordinator.ownedShards(), progress, rules, nowMs);
  }

  private Coordinator newCoordinator() throws IOException {
    NodeConfig config = runtime.config();
    return new Coordinator(
        config.name(),
        config.topology(),
        runtime.script(),
        config.plan(),
        MemoryBudget.forHeap(Runtime.getRuntime().maxMemory(), keyDisk, scratch),
        runtime.links(),
        logService.state(),
        logService.proposer(),
        workers,
        new CertifiedCatalogs(config.tls(), runtime::topology));
  }

  /** The alert log, for a question about rules. */
  private AlertLogStateMachine alertLog() {
    requireBegun();
    return coordinator.alertLog();
  }

  private void requireBegun() {
    if (!begun) {
      throw Problem.unavailable(hindrance().orElse(NO_ACTIVE_LOCATION));
    }
  }

  @Override
  public HttpServer serve(HttpServer.Settings settings) throws IOException {
    WarmupCluster.runInBackground();
    return Api.forCoordinator(settings, this);
  }

  @Override
  public List<Connector> connectors() {
    Connections connections = runtime.config().connections();
    List<Connector> connectors = new ArrayList<>();
    for (KafkaSettings kafka : connections.kafka().stream().toList()) {
      kafka
          .alerts()
          .forEach(
              sink ->
                  connectors.add(new KafkaSink(kafka, sink, this, () -> runtime.log().barrier())));
    }
    connections
        .webhooks()
        .forEach(it -> connectors.add(new Webhook(it, this, logService.progressOf(it.name()))));
    return connectors;
  }

  @Override
  public ReplicatedLog openLog() throws IOException {
    return logService.openLog(() -> coordinator.liveness().view().assignment().logVoter());
  }

  @Override
  public void close() {
    lists.close();
    livenessThread.close();
    investigations.close();
    backtests.close();
    workers.close();
    scratch.close();
    keyDisk.close();
    logService.close();
  }

  @Override
  public boolean intercept(String from, Message message) {
    if (message instanceof Message.Heartbeat heartbeat) {
      runtime.clock().onHeartbeat(from, heartbeat, runtime.monotonicMs());
    }
    if (LivenessTracker.handles(message)) {
      livenessThread.execute(() -> coordinator.liveness().receive(from, message));
    } else if (message instanceof Message.OfLog ofLog) {
      logService.receive(from, ofLog);
    } else if (Investigator.handles(message)) {
      investigations.receive(from, (Message.Envelope) message);
    } else if (TaskCourier.handles(message)) {
      backtests.receive(from, (Message.Envelope) message);
    } else {
      return false;
    }
    return true;
  }

  @Override
  public void receive(String from, Message message) {
    if (message instanceof Message.ForPeople shown) {
      overviews.receive(from, shown, runtime.nowMs());
    } else if (message instanceof Message.LogMark mark) {
      logService.receive(from, mark);
    } else if (runtime.clock().isUsable()) {
      coordinator.receive(from, message, runtime.nowMs());
    }
  }

  @Override
  public void reconfigure(Topology topology) {
    coordinator.liveness().reconfigure(topology);
  }

  @Override
  public void poll() {
    boolean caughtUp = runtime.log().isCaughtUp();
    if (!tracking) {
      tracking = true;
      LivenessTracker liveness = coordinator.liveness();
      Runnable poll =
          () -> {
            liveness.setWarm(WarmupCluster.isDone() && coordinator.hasCompiledRules());
            liveness.setCommitting(runtime.log().reachesLeader(Timeouts.LOG_SILENCE_MS));
            workers.watch(monotonicMs());
            boolean fit = runtime.hindrance().or(workers::hindrance).isEmpty();
            liveness.poll(fit, monotonicMs(), runtime.nowMs());
          };
      // While the links are not read, silence says nothing, so their stalls must count as pauses.
      runtime.links().repeat(NodeRuntime.POLL_MS, () -> livenessThread.execute(poll));
    }
    logService.poll(this::siteMembers);
    if (runtime.clock().isUsable()) {
      coordinator.setTimeConfirmed(runtime.clock().isConfirmed());
      coordinator.poll(runtime.nowMs());
    }
    noteSites(coordinator.siteList());
    if (caughtUp) {
      noteRules(logService.state().ruleSet());
    }
    noteChanges(caughtUp && coordinator.isActive(), coordinator.unreachable());
    runtime.clock().followLead(coordinator.liveness().view().assignment().lead(), monotonicMs());
    ready = caughtUp && runtime.clock().isSet() && coordinator.isReady();
    if (ready && !begun) {
      // What the log has replayed until now is no news.
      logService.state().records().onAppend(detection::count);
    }
    begun |= ready;
    overviews.poll(runtime.nowMs());
  }

  private void noteSites(SiteList sitesNow) {
    if (sites != sitesNow) {
      sites = sitesNow;
      runtime.relist(sites);
      LOG.info("The sites are now {}", sites.names());
    }
  }

  /** The members of the sites whose gateway this is. Neighbours are of different sites. */
  private List<String> siteMembers() {
    Set<String> own =
        coordinator.contacts().stream().map(Coordinator.Contact::site).collect(Collectors.toSet());
    return runtime.topology().sites().stream()
        .filter(site -> own.contains(site.name()))
        .flatMap(
            site -> site.members().stream().map(it -> Map.entry(site.members().indexOf(it), it)))
        .sorted(Map.Entry.comparingByKey())
        .map(Map.Entry::getValue)
        .toList();
  }

  private void noteRules(RuleSet rules) {
    runtime.rulesFileCheck().compareWith(rules.catalog());
    ruleChanges.note(rules);
    OptionalLong latestLossMs = logService.state().lossFoundMs();
    if (!lossFoundMs.equals(latestLossMs)) {
      lossFoundMs = latestLossMs;
      lossFoundMs.ifPresent(
          foundMs ->
              LOG.error(
                  "At {} the alert log was found to be restored from a copy, emptied, or on disks that may be copies. Offsets have jumped ahead, and a gap record tells readers what may be lost",
                  Instant.ofEpochMilli(foundMs)));
    }
    boolean split = !logService.state().isFounded() && rules.votes().isSplit();
    if (split && !filesDisagree) {
      LOG.warn(FILES_DISAGREE);
    }
    filesDisagree = split;
  }

  private void noteChanges(boolean activeNow, List<String> unreachableNow) {
    if (active != activeNow) {
      active = activeNow;
      LOG.info(
          active
              ? "This coordinator's location is active"
              : "This coordinator is no longer active");
    }
    if (shards != coordinator.ownedShards()) {
      shards = coordinator.ownedShards();
      LOG.info("This coordinator now owns {} of {} shards", Long.bitCount(shards), Shards.COUNT);
    }
    if (!unreachable.equals(unreachableNow)) {
      unreachable = unreachableNow;
      LOG.info("The sites that can't be heard are now {}", unreachable);
    }
  }

  ClusterView view() {
    return coordinator.liveness().view();
  }

  @Override
  public Optional<String> whyNotReady() {
    return runtime.whyNotReady();
  }

  @Override
  public void forceVote(String node) {
    runtime.forceVote(node);
  }

  @Override
  public CompletableFuture<HealthCollector.Report> nodes() {
    return runtime.askAllNodes();
  }

  @Override
  public Optional<String> hindrance() {
    return runtime
        .hindrance()
        .or(workers::hindrance)
        .or(
            () ->
                coordinator
                    .liveness()
                    .brokenLink()
                    .map(why -> why + ", so it leaves its work to others"))
        .or(
            () ->
                ready
                    ? Optional.empty()
                    : Optional.of(filesDisagree ? FILES_DISAGREE : NO_ACTIVE_LOCATION));
  }

  @Override
  public Optional<String> warning() {
    return coordinator.liveness().isDrained()
        ? Optional.of("it is drained, and can be stopped and removed")
        : Stream.of(lags.warning(), whyFileIsBehind(), whyFileIsAhead(), whyAConnectorIsIdle())
            .flatMap(Optional::stream)
            .reduce((first, second) -> first + "; " + second);
  }

  private Optional<String> whyAConnectorIsIdle() {
    Set<String> known = logService.state().ruleSet().named().keySet();
    return runtime
        .config()
        .connections()
        .chosenRules()
        .filter(name -> ready && !known.contains(name))
        .findFirst()
        .map(
            name -> "one of its connectors chooses the rule " + name + ", which the cluster lacks");
  }

  private Optional<String> whyFileIsBehind() {
    SiteList file = runtime.sitesInFile();
    return file.merge(sites).equals(file)
        ? Optional.empty()
        : Optional.of(
            "its deployment file is behind, as it lists the sites %s and the cluster has %s: copy the latest one to it"
                .formatted(file.names(), sites.names()));
  }

  private Optional<String> whyFileIsAhead() {
    SiteList file = runtime.sitesInFile();
    return sites.merge(file).equals(sites)
        ? Optional.empty()
        : Optional.of(
            "it serves the sites %s, and has yet to take up the %s of its deployment file: restart one coordinator"
                .formatted(sites.names(), file.names()));
  }

  @Override
  public String note() {
    return coordinator.loadingShards() == Shards.NONE
        ? ""
        : "it is still loading the sites' snapshots, and meanwhile asks for the keys that it needs";
  }

  @Override
  public CompletableFuture<AlertPage> records(
      AlertFilter filter, long offset, int limit, long waitMs) {
    return logService.read(filter, offset, limit, waitMs);
  }

  @Override
  public Optional<Seen> seenBefore(long offset) {
    return logService.seenBefore(offset);
  }

  @Override
  public CompletableFuture<?> witness(Seen seen) {
    return logService.witness(seen);
  }

  @Override
  public void requireLevel(FeatureLevel level, String feature) {
    FeatureGate.require(catalog(), level, feature);
  }

  @Override
  public TokensApi tokens() {
    return tokens;
  }

  @Override
  public CasesApi cases() {
    return cases;
  }

  @Override
  public AuditApi audit() {
    return audit;
  }

  @Override
  public BackupsApi backups() {
    return backups;
  }

  @Override
  public boolean isRestored(long offset) {
    return logService.state().records().isRestored(offset);
  }

  @Override
  public ListsApi lists() {
    return lists;
  }

  @Override
  public BacktestsApi backtests() {
    return backtests;
  }

  @Override
  public Optional<Severity> severityOf(Command.Alert alert) {
    return logService.state().ruleSet().history().severityOf(alert.rule(), alert.version());
  }

  @Override
  public List<RuleHistory.Recorded> versionsOf(String name) {
    return logService.state().ruleSet().history().versionsOf(name);
  }

  @Override
  public void checkSites(Rule rule) {
    ruleChanges.checkSites(rule);
  }

  @Override
  public Set<String> listNames() {
    return lists.names();
  }

  @Override
  public CompletableFuture<OlderPage> newestRecords(AlertFilter filter, long before, int limit) {
    return logService.search(filter, records -> records.newest(filter, before, limit));
  }

  @Override
  public CompletableFuture<AlertCounts> countAlerts(AlertFilter filter) {
    return logService.search(filter, records -> records.count(filter));
  }

  @Override
  public Collection<Lane> lanes() {
    return coordinator.lanes();
  }

  @Override
  public CompletableFuture<Findings> investigate(EventSearch search) {
    FeatureGate.require(catalog(), FeatureLevel.V9, "investigations");
    return runtime.forClient(investigations.ask(search), "this node is too busy to ask the sites");
  }

  @Override
  public int coordinators() {
    return runtime.topology().coordinators().size();
  }

  @Override
  public List<Rule> heldRules() {
    return logService.state().ruleSet().held().all().stream().map(HeldRules.Held::rule).toList();
  }

  @Override
  public long firstOffset() {
    return logService.state().records().firstOffset();
  }

  @Override
  public long nextOffset() {
    return logService.state().records().nextOffset();
  }

  @Override
  public CompletableFuture<List<RuleStatus>> rules() {
    return askAndWait(() -> completedFuture(ruleStatuses()));
  }

  private List<RuleStatus> ruleStatuses() {
    requireBegun();
    return coordinator
        .ruleStatuses(runtime.nowMs())
        .orElseThrow(() -> Problem.unavailable(hindrance().orElse(NO_ACTIVE_LOCATION)));
  }

  @Override
  public CompletableFuture<Schema> putStream(Schema stream, Caller by) {
    return ruleChanges.put(stream, by);
  }

  @Override
  public CompletableFuture<Integer> putRule(Rule rule, Asked asked) {
    return ruleChanges.put(rule, asked);
  }

  @Override
  public FeatureLevel featureLevel() {
    FeatureGate.require(catalog(), FeatureLevel.OLDEST, "calls");
    return catalog().level();
  }

  @Override
  public CompletableFuture<?> raiseFeatureLevel(FeatureLevel level, Caller by) {
    return ruleChanges.raise(level, by);
  }

  @Override
  public CompletableFuture<?> catchUp() {
    return runtime.askUpToDate(this::streams);
  }

  @Override
  public CompletableFuture<Deletion> deleteRule(String name, Asked asked) {
    return ruleChanges.delete(name, asked);
  }

  @Override
  public OptionalLong coordinatorsTimeMs() {
    return runtime.clock().isSet() ? OptionalLong.of(runtime.nowMs()) : OptionalLong.empty();
  }

  @Override
  public CompletableFuture<KeyStatus> keyStatus(String rule, String key) {
    Supplier<String> spelling =
        () -> KeySpelling.of(RuleChanges.requireLive(alertLog(), rule, runtime.nowMs()).key(), key);
    return underOneSpelling(
        askActiveLocation(() -> completedFuture(spelling.get())),
        () -> runtime.askUpToDate(spelling),
        spelt -> askActiveLocation(() -> coordinator.keyStatus(rule, spelt, runtime.nowMs())));
  }

  /**
   * This node spells the key by its own copy of the log, which may be behind that of the key's
   * owner. So the log must confirm a refusal, and the spelling that an answer is for.
   */
  static CompletableFuture<KeyStatus> underOneSpelling(
      CompletableFuture<String> own,
      Supplier<CompletableFuture<String>> latest,
      Function<String, CompletableFuture<KeyStatus>> ask) {
    return own.exceptionallyCompose(
            failure ->
                isUnavailability(failure) ? CompletableFuture.failedFuture(failure) : latest.get())
        .thenCompose(
            spelt ->
                ask.apply(spelt)
                    .thenCompose(
                        status ->
                            latest
                                .get()
                                .thenApply(
                                    confirmed -> {
                                      if (!confirmed.equals(spelt)) {
                                        throw Problem.unavailable(
                                            "the rule's key has just changed");
                                      }
                                      return status;
                                    })));
  }

  private static boolean isUnavailability(Throwable failure) {
    return failure.getCause() instanceof Problem problem && problem.status() == 503;
  }

  @Override
  public CompletableFuture<PendingPage> pending(String key, PendingWindow.Cursor after, int limit) {
    return askActiveLocation(() -> coordinator.pendingPage(key, after, limit, runtime.nowMs()));
  }

  @Override
  public CompletableFuture<Standing> overview(long sinceMs) {
    return askActiveLocation(
        () ->
            overviews
                .ask(sinceMs, false, runtime.nowMs())
                .thenApply(view -> new Standing(nextOffset(), view)));
  }

  @Override
  public CompletableFuture<Overview.Costs> costs() {
    return askActiveLocation(
        () ->
            overviews
                .ask(runtime.nowMs(), true, runtime.nowMs())
                .thenApply(view -> view.overview().costs()));
  }

  @Override
  public CompletableFuture<Rule> ruleOf(long offset, Command.Alert alert) {
    return completedFuture(logService.state().ruleOf(offset, alert))
        .thenApply(
            rule ->
                rule.orElseThrow(() -> Problem.notFound("the alert's rule is no longer known")));
  }

  @Override
  public Explanation explain(Rule rule) {
    ruleChanges.checkSites(rule);
    NodeConfig config = runtime.config();
    return Explanation.of(rule, List.of(rule), config.plan(), runtime.topology().roster());
  }

  private <T> CompletableFuture<T> askActiveLocation(Supplier<CompletableFuture<T>> question) {
    return runtime.forClient(askAndWait(question), "the active coordinators did not answer");
  }

  private <T> CompletableFuture<T> askAndWait(Supplier<CompletableFuture<T>> question) {
    return runtime
        .hindrance()
        .map(reason -> CompletableFuture.<T>failedFuture(Problem.unavailable(reason)))
        .orElseGet(() -> runtime.core().ask(question).thenCompose(Function.identity()));
  }

  @Override
  public Message.Catalog catalog() {
    return logService.state().catalog();
  }

  @Override
  public List<Schema> streams() {
    return catalog().streams();
  }

  @Override
  public long monotonicMs() {
    return runtime.monotonicMs();
  }

  @Override
  public PrometheusRegistry metrics() {
    return runtime.metrics().registry();
  }
}
