package dev.insitu.server.coordinator;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.insitu.alertlog.AlertLogStateMachine;
import dev.insitu.alertlog.LostEvents;
import dev.insitu.alertlog.RuleStatus;
import dev.insitu.alertlog.catalog.HeldRules;
import dev.insitu.alertlog.catalog.RuleHistory;
import dev.insitu.alertlog.list.ListHandler;
import dev.insitu.alertlog.records.AlertCounts;
import dev.insitu.alertlog.records.AlertFilter;
import dev.insitu.alertlog.records.AlertPage;
import dev.insitu.alertlog.records.OlderPage;
import dev.insitu.analysis.backtest.TableMemory;
import dev.insitu.analysis.backtest.TaskCourier;
import dev.insitu.analysis.investigation.EventSearch;
import dev.insitu.analysis.investigation.Findings;
import dev.insitu.analysis.investigation.Investigator;
import dev.insitu.api.console.Explanation;
import dev.insitu.api.console.OverviewCollector;
import dev.insitu.api.health.HealthCollector;
import dev.insitu.api.http.FeatureGate;
import dev.insitu.api.http.Problem;
import dev.insitu.api.routes.AuditApi;
import dev.insitu.api.routes.BacktestsApi;
import dev.insitu.api.routes.BackupsApi;
import dev.insitu.api.routes.CasesApi;
import dev.insitu.api.routes.ChangeRequest;
import dev.insitu.api.routes.CoordinatorApi;
import dev.insitu.api.routes.CoordinatorApi.Asked;
import dev.insitu.api.routes.CoordinatorApi.Deletion;
import dev.insitu.api.routes.KeySpelling;
import dev.insitu.api.routes.ListsApi;
import dev.insitu.api.routes.Seen;
import dev.insitu.api.routes.TokensApi;
import dev.insitu.coordinator.Coordinator;
import dev.insitu.host.config.Caller;
import dev.insitu.host.config.NodeConfig;
import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.KeyStatus;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Overview;
import dev.insitu.protocol.message.PendingPage;
import dev.insitu.protocol.message.PendingWindow;
import dev.insitu.protocol.proto.CatalogAnswer;
import dev.insitu.protocol.proto.CatalogQuestion;
import dev.insitu.protocol.proto.MessageBody;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Severity;
import dev.insitu.rules.TableSchema;
import dev.insitu.server.alertlog.AlertLogService;
import dev.insitu.server.audit.AuditService;
import dev.insitu.server.backup.BackupService;
import dev.insitu.server.cases.CaseService;
import dev.insitu.server.change.ChangeService;
import dev.insitu.server.connect.ConnectorService;
import dev.insitu.server.identity.TokenService;
import dev.insitu.server.list.ListService;
import dev.insitu.server.runtime.NodeRuntime;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves a coordinator's clients, and passes each call on to the part that can answer it. */
final class CoordinatorService implements CoordinatorApi {
  private static final Logger LOG = LoggerFactory.getLogger(CoordinatorService.class);

  private final NodeRuntime runtime;
  private final AlertLogService logService;
  private final Coordinator coordinator;
  private final CoordinatorMonitor monitor;
  private final TableMemory tables;
  private final CatalogLog catalogLog;
  private final StreamChanges streamChanges;
  private final RuleChanges ruleChanges;
  private final ListService lists;
  private final BackupService backups;
  private final CaseService cases;
  private final AuditService audit;
  private final TokenService tokens;
  private final ConnectorService connectors;
  private final OverviewCollector overviews;
  private final InvestigationService investigations;
  private final BacktestService backtests;
  private final StandbyService standby;

  CoordinatorService(
      NodeRuntime runtime,
      AlertLogService logService,
      Coordinator coordinator,
      CoordinatorMonitor monitor,
      TableMemory tables)
      throws IOException {
    this.runtime = runtime;
    this.logService = logService;
    this.coordinator = coordinator;
    this.monitor = monitor;
    this.tables = tables;

    investigations =
        new InvestigationService(
            runtime, () -> Set.copyOf(coordinator.liveness().view().unheard()));
    backtests =
        new BacktestService(
            runtime, tables, () -> Set.copyOf(coordinator.liveness().view().unheard()));

    standby = new StandbyService(runtime, coordinator.liveness());
    audit = new AuditService(runtime, logService.state());
    ChangeService changes = new ChangeService(runtime, logService.state(), audit);
    tokens = new TokenService(runtime, logService.state(), changes);
    connectors =
        new ConnectorService(runtime, logService.state(), changes, this, logService::progressOf);
    catalogLog = new CatalogLog(runtime, this::alertLog, changes);
    streamChanges = new StreamChanges(runtime, catalogLog);
    ruleChanges = new RuleChanges(runtime, catalogLog);
    lists = new ListService(runtime, this::alertLog, changes);
    backups = new BackupService(runtime, logService, audit);
    cases = new CaseService(runtime, logService.state(), audit, changes, lists);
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
  }

  /**
   * Takes the sites' answers to investigations and backtests, and their questions, on the links'
   * thread.
   */
  boolean intercept(String from, Message message) {
    if (Investigator.handles(message)) {
      investigations.receive(from, (Message.Envelope) message);
    } else if (TaskCourier.handles(message)) {
      backtests.receive(from, (Message.Envelope) message);
    } else if (message instanceof Message.Envelope envelope
        && envelope.body().hasCatalogQuestion()) {
      answer(from, envelope.body().getCatalogQuestion());
    } else if (message instanceof Message.Envelope envelope && envelope.body().hasForcedVote()) {
      audit.receive(from, envelope.body().getForcedVote());
    } else if (message instanceof Message.Envelope envelope
        && envelope.body().hasSiteConnectors()) {
      connectors.receive(from, envelope.body().getSiteConnectors());
    } else if (message instanceof Message.Envelope envelope
        && envelope.body().hasConnectorDeposit()) {
      connectors.receive(from, envelope.body().getConnectorDeposit());
    } else {
      return false;
    }
    return true;
  }

  /** A coordinator that reaches no majority says nothing, and the site asks again. */
  private void answer(String member, CatalogQuestion question) {
    var unused =
        runtime
            .log()
            .barrier()
            .thenRun(
                () -> {
                  CatalogAnswer.Builder answer =
                      CatalogAnswer.newBuilder()
                          .setAskedMs(question.getAskedMs())
                          .setVersion(logService.state().catalog().version());
                  MessageBody body = MessageBody.newBuilder().setCatalogAnswer(answer).build();
                  runtime.links().send(member, new Message.Envelope(body));
                });
  }

  void receive(String from, Message.ForPeople shown) {
    overviews.receive(from, shown, runtime.nowMs());
  }

  void poll(boolean caughtUp) {
    if (caughtUp) {
      ruleChanges.note(logService.state().ruleSet());
      tokens.poll();
      audit.poll();
    }
    overviews.poll(runtime.nowMs());
    standby.logChange();
  }

  void close() {
    connectors.close();
    lists.close();
    investigations.close();
    backtests.close();
  }

  /** The alert log, for a question about rules. */
  private AlertLogStateMachine alertLog() {
    requireBegun();
    return coordinator.alertLog();
  }

  private void requireBegun() {
    if (!monitor.hasBegun()) {
      throw Problem.unavailable(hindrance().orElse(CoordinatorMonitor.NO_ACTIVE_LOCATION));
    }
  }

  @Override
  public Optional<String> hindrance() {
    return monitor.hindrance();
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
  public void auditForcedVote(Caller by) {
    audit.noteForcedVote(by);
  }

  @Override
  public CompletableFuture<HealthCollector.Report> nodes() {
    return runtime.askAllNodes();
  }

  @Override
  public List<Door> doors() {
    NodeConfig config = runtime.config();
    return runtime.topology().coordinators().stream()
        .map(it -> new Door(it, config.peers().of(it).http().toString(), it.equals(config.name())))
        .toList();
  }

  @Override
  public ConnectorService connectors() {
    return connectors;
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
  public StandbyService standby() {
    return standby;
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
  public TableMemory tables() {
    return tables;
  }

  @Override
  public BacktestsApi backtests() {
    return backtests;
  }

  @Override
  public Optional<Severity> severityOf(long offset, Command.Alert alert) {
    return logService.state().severityOf(offset, alert);
  }

  @Override
  public Command.Alert asRaised(Command.Alert alert) {
    return logService.state().asRaised(alert);
  }

  @Override
  public List<RuleHistory.Recorded> versionsOf(String name, long before, int limit) {
    return logService.state().ruleSet().history().versionsOf(name, before, limit);
  }

  @Override
  public void checkSites(Rule rule) {
    ruleChanges.checkSites(rule);
  }

  @Override
  public List<TableSchema> tableSchemas() {
    return logService.state().catalog().tables();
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
    FeatureGate.requireReady(catalog());
    return runtime.forClient(investigations.ask(search), "this node is too busy to ask the sites");
  }

  @Override
  public LostEvents lostEvents() {
    return LostEvents.of(runtime.topology().siteList(), logService.state());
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
  public long firstShadowOffset() {
    return logService.state().records().shadows().records().firstOffset();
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
        .orElseThrow(
            () -> Problem.unavailable(hindrance().orElse(CoordinatorMonitor.NO_ACTIVE_LOCATION)));
  }

  @Override
  public CompletableFuture<Schema> putStream(Schema stream, ChangeRequest request) {
    return streamChanges.put(stream, request);
  }

  @Override
  public CompletableFuture<Integer> putRule(Rule rule, Asked asked) {
    return ruleChanges.put(rule, asked);
  }

  @Override
  public FeatureLevel featureLevel() {
    FeatureGate.requireReady(catalog());
    return catalog().level();
  }

  @Override
  public CompletableFuture<?> raiseFeatureLevel(FeatureLevel level, ChangeRequest request) {
    return catalogLog.raise(level, request);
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

  /** A coordinator without a majority must still give its streams, and so waits only briefly. */
  @Override
  public CompletableFuture<OptionalLong> askingTimeMs() {
    ListHandler known = logService.state().lists();
    if (known.heads().isEmpty() || !runtime.clock().isSet()) {
      return CompletableFuture.completedFuture(coordinatorsTimeMs());
    }
    return runtime
        .log()
        .barrier()
        .copy()
        .orTimeout(Time.CLOCKS_DIFFER_MS, TimeUnit.MILLISECONDS)
        .handle((passed, failure) -> OptionalLong.of(known.askingMs(runtime.nowMs())));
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
  public Optional<Rule> ruleOf(long offset, Command.Alert alert) {
    return logService.state().ruleOf(offset, alert);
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

  private Message.Catalog catalog() {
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
