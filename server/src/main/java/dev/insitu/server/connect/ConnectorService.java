package dev.insitu.server.connect;

import com.google.protobuf.ByteString;
import dev.insitu.alertlog.AlertLogStateMachine;
import dev.insitu.alertlog.change.ConnectorRows;
import dev.insitu.api.http.FeatureGate;
import dev.insitu.api.http.Problem;
import dev.insitu.api.routes.Act;
import dev.insitu.api.routes.ChangeRequest;
import dev.insitu.api.routes.ConnectorsApi;
import dev.insitu.api.routes.CoordinatorApi;
import dev.insitu.connectors.Connector;
import dev.insitu.connectors.JaasCheck;
import dev.insitu.connectors.KafkaSink;
import dev.insitu.connectors.Webhook;
import dev.insitu.host.config.ConnectorSettings;
import dev.insitu.host.config.KafkaSettings;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.proto.ChangeOutcome;
import dev.insitu.protocol.proto.CommandBody;
import dev.insitu.protocol.proto.ConnectorDeposit;
import dev.insitu.protocol.proto.SiteConnectors;
import dev.insitu.protocol.proto.StoredConnector;
import dev.insitu.rules.Schema;
import dev.insitu.server.change.Change;
import dev.insitu.server.change.ChangeService;
import dev.insitu.server.change.ChangeTry;
import dev.insitu.server.runtime.CoreThread;
import dev.insitu.server.runtime.NodeRuntime;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the cluster's connectors in the coordinators' log, and runs those that carry alerts. */
public final class ConnectorService implements ConnectorsApi, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ConnectorService.class);
  private static final long POLL_MS = 200;

  private final NodeRuntime runtime;
  private final AlertLogStateMachine state;
  private final ChangeService changes;
  private final CoordinatorApi coordinator;
  private final Function<String, Webhook.Progress> progress;
  private final NodeConnectors own;
  private final SourceSender sources;
  private final Depositor deposits;
  private final CoreThread thread;
  private final Semaphore room = new Semaphore(4_096);
  private volatile boolean areHeld = true;
  private OptionalLong warnedLossMs = OptionalLong.empty();
  private CompletableFuture<?> offering = CompletableFuture.completedFuture(true);

  /**
   * @param progress gives what the log keeps of a connector's progress under a name
   */
  public ConnectorService(
      NodeRuntime runtime,
      AlertLogStateMachine state,
      ChangeService changes,
      CoordinatorApi coordinator,
      Function<String, Webhook.Progress> progress) {
    this.runtime = runtime;
    this.state = state;
    this.changes = changes;
    this.coordinator = coordinator;
    this.progress = progress;
    own = new NodeConnectors(runtime, this::make);
    thread = runtime.newThread("connectors");
    sources = new SourceSender(runtime, state, this::logNews, thread);
    deposits = new Depositor(new DepositorsNode());
  }

  public void start() {
    thread.repeat(POLL_MS, this::poll);
  }

  /** No webhook's name has a colon or an at sign. */
  private Connector make(ConnectorSettings settings, StoredConnector row) {
    if (settings.webhook().isPresent()) {
      String suffix = row.getFollowsDeletion() ? "@" + row.getCreatedMs() : "";
      return new Webhook(
          settings.webhook().get(),
          row.getCreatedMs(),
          coordinator,
          name -> progress.apply(name + suffix));
    }
    KafkaSettings kafka = settings.kafka().orElseThrow();
    KafkaSettings.Sink sink = kafka.alerts().get(0);
    return new KafkaSink(
        kafka,
        sink,
        coordinator,
        () -> runtime.log().barrier(),
        progress.apply("kafka:" + sink.topic()));
  }

  /** A log that is being replayed has connectors that were deleted long ago. */
  private void poll() {
    if (!runtime.log().isCaughtUp() || !runtime.clock().isSet()) {
      return;
    }
    own.follow(ownRows());
    if (areDeposited()) {
      deposits.poll(runtime.monotonicMs());
    }
    areHeld = !state.isFounded() || (areDeposited() && awaitsDeposits());
    if (isKept()) {
      sources.poll();
      if (offering.isDone() && !newsAmong(own.offers()).isEmpty()) {
        offering = logNews(own.offers());
      } else if (offering.isDone() && !areDeposited()) {
        warnOfOlderSettings();
      }
    }
  }

  private List<StoredConnector> ownRows() {
    return state.connectors().all().stream().filter(row -> row.getSite().isEmpty()).toList();
  }

  /** Until a site has answered, an emptied log looks like a new one. */
  private boolean awaitsDeposits() {
    long nowMs = runtime.nowMs();
    return deposits.isAwaited(
        state.awaitsSiteSinceMs().isPresent() ? nowMs : state.lossFoundMs().orElse(Time.MIN_TIME),
        nowMs);
  }

  /** Whether the sites may yet bring later settings. Any thread may ask. */
  public boolean areHeld() {
    return areHeld;
  }

  private boolean areDeposited() {
    return state.catalog().level().allows(FeatureLevel.V17);
  }

  /** Below level 17 only the log has them, so after a loss nothing can tell what they last were. */
  private void warnOfOlderSettings() {
    OptionalLong lossMs = state.lossFoundMs();
    if (lossMs.equals(warnedLossMs)) {
      return;
    }
    warnedLossMs = lossMs;
    List<String> older =
        state.connectors().live().stream()
            .filter(row -> row.getSite().isEmpty())
            .filter(row -> row.getFromFile() || row.getChangedMs() < lossMs.orElse(Long.MIN_VALUE))
            .map(StoredConnector::getName)
            .toList();
    if (!older.isEmpty()) {
      LOG.warn(
          "The coordinators' log has lost entries, so these connectors may have older settings than before, or may have been deleted. Check them with 'insitu connectors show': {}",
          String.join(", ", older));
    }
  }

  private boolean isKept() {
    return state.catalog().level().allows(FeatureLevel.V15);
  }

  private List<StoredConnector> newsAmong(List<StoredConnector> offers) {
    return offers.stream()
        .filter(it -> ConnectorRows.taken(state.connectors().all(), it).isPresent())
        .toList();
  }

  /** Completes once this node has applied them. */
  private CompletableFuture<?> logNews(List<StoredConnector> offers) {
    return log(newsAmong(offers));
  }

  private CompletableFuture<?> log(List<StoredConnector> offers) {
    List<Command> entry =
        offers.stream()
            .<Command>map(
                row ->
                    new Command.Envelope(CommandBody.newBuilder().setOfferConnector(row).build()))
            .toList();
    return entry.isEmpty()
        ? CompletableFuture.completedFuture(true)
        : runtime
            .log()
            .append(CommandCodec.encode(entry))
            .thenCompose(logged -> runtime.log().barrier());
  }

  /** Any thread may call it. What is dropped will be repeated. */
  public void receive(String member, SiteConnectors theirs) {
    take(() -> sources.receive(member, theirs));
  }

  /** The same. */
  public void receive(String member, ConnectorDeposit deposit) {
    take(() -> deposits.receive(member, deposit.getSealed(), runtime.monotonicMs()));
  }

  private void take(Runnable message) {
    if (runtime.log().isCaughtUp() && runtime.clock().isSet() && isKept() && room.tryAcquire()) {
      thread.execute(
          () -> {
            room.release();
            message.run();
          });
    }
  }

  /** Any thread may ask. */
  public Optional<String> warning(Predicate<String> isRule) {
    return own.warning()
        .or(
            () ->
                own.running().stream()
                    .flatMap(ConnectorSettings::chosenRules)
                    .filter(isRule.negate())
                    .sorted()
                    .findFirst()
                    .map(
                        "one of its connectors chooses the rule %s, which the cluster lacks"
                            ::formatted));
  }

  @Override
  public CompletableFuture<List<Listed>> all() {
    return whenUpToDate(
        () -> state.connectors().live().stream().map(ConnectorService::listed).toList());
  }

  @Override
  public CompletableFuture<Listed> put(ConnectorSettings settings, ChangeRequest request) {
    return whenUpToDate(
            () -> {
              requireFit(settings);
              StoredConnector row = NodeConnectors.rowOf(settings, runtime.nowMs()).build();
              return change(row, "put", settings.shown().without("authority").toString(), request)
                  .thenApply(made -> listed(state.connectors().named(row.getName()).orElse(row)));
            })
        .thenCompose(Function.identity());
  }

  @Override
  public CompletableFuture<?> delete(String name, ChangeRequest request) {
    return whenUpToDate(
            () -> {
              StoredConnector.Builder row =
                  StoredConnector.newBuilder()
                      .setName(name)
                      .setSite(
                          state.connectors().named(name).map(StoredConnector::getSite).orElse(""))
                      .setChangedMs(runtime.nowMs());
              return change(row.build(), "delete", "", request);
            })
        .thenCompose(Function.identity());
  }

  private void requireFit(ConnectorSettings settings) {
    if (!settings.site().isEmpty()
        && !runtime.topology().siteList().names().contains(settings.site())) {
      throw Problem.badRequest("the cluster has no site '" + settings.site() + "'");
    }
    for (KafkaSettings.Source source : settings.sources().toList()) {
      if (Schema.named(source.stream(), state.catalog().streams()).isEmpty()) {
        throw Problem.badRequest("the cluster has no stream '" + source.stream() + "'");
      }
    }
    Stream<ConnectorSettings> beside =
        state.connectors().live().stream()
            .filter(
                row ->
                    row.getSite().equals(settings.site()) && !row.getName().equals(settings.name()))
            .map(NodeConnectors::settingsOf);
    if (settings.feeds(settings)
        || beside.anyMatch(it -> it.feeds(settings) || settings.feeds(it))) {
      throw Problem.badRequest("a site must not read its own dead letters");
    }
    Set<String> local =
        settings.kafka().map(KafkaSettings::localProperties).orElse(Map.of()).keySet();
    if (!local.isEmpty()) {
      throw Problem.badRequest(
          String.join(" and ", local)
              + " could send a node's files to others, so only a node's own node.json may say that");
    }
    Optional<String> mistake = settings.kafka().flatMap(JaasCheck::mistakeIn);
    if (mistake.isPresent()) {
      throw Problem.badRequest(mistake.get());
    }
  }

  private CompletableFuture<?> change(
      StoredConnector row, String verb, String detail, ChangeRequest request) {
    Change change =
        new Change(
            verb + " " + row.getSettings(),
            List.of(new Command.Envelope(CommandBody.newBuilder().setSetConnector(row).build())),
            List.of(new Act(request.by(), Act.Kind.CONNECTOR, row.getName(), verb, detail)),
            refusal -> explain(row.getName(), refusal));
    return changes
        .submit(request, "connector " + row.getName(), change)
        .thenCompose(logged -> whenUpToDate(() -> logged))
        .thenAccept(ChangeTry::throwIfRefused);
  }

  private static Problem explain(String name, ChangeOutcome refusal) {
    return switch (refusal) {
      case CHANGE_NO_SUCH_CONNECTOR -> ConnectorsApi.noSuchConnector(name);
      case CHANGE_CONNECTOR_CONFLICT ->
          Problem.conflict(
              "another connector has this topic, or has this name and runs elsewhere; delete that one first");
      case CHANGE_TOO_MANY_CONNECTORS ->
          Problem.conflict(
              "the coordinators, and each site, have at most "
                  + ConnectorRows.MOST_IN_ONE_PLACE
                  + " connectors");
      default -> throw new IllegalArgumentException("no connector is refused with " + refusal);
    };
  }

  private <T> CompletableFuture<T> whenUpToDate(Supplier<T> question) {
    return runtime
        .askUpToDate(state::catalog)
        .thenApplyAsync(
            catalog -> {
              FeatureGate.require(catalog, FeatureLevel.V15, "connectors of the whole cluster");
              return question.get();
            },
            thread);
  }

  private static Listed listed(StoredConnector row) {
    return new Listed(
        row.getName(),
        NodeConnectors.settingsOf(row).shown(),
        row.getChangedMs(),
        row.getFromFile());
  }

  @Override
  public void close() {
    thread.close();
  }

  private final class DepositorsNode implements Depositor.Coordinator {
    private @Nullable Topology sorted;
    private List<Topology.Group> sites = List.of();

    @Override
    public List<Topology.Group> sites() {
      Topology topology = runtime.topology();
      if (!topology.equals(sorted)) {
        Set<String> peers = Set.copyOf(topology.peersOf(runtime.config().name()));
        sorted = topology;
        sites =
            topology.sites().stream()
                .sorted(Comparator.comparing(site -> !peers.containsAll(site.members())))
                .toList();
      }
      return sites;
    }

    @Override
    public List<StoredConnector> rows() {
      return ownRows();
    }

    @Override
    public Seal seal() {
      return new Seal(runtime.signatures().secretFor("Insitu connectors"));
    }

    @Override
    public void send(String member, ByteString sealed) {
      runtime.links().send(member, Depositor.messageOf(sealed));
    }

    @Override
    public CompletableFuture<?> log(List<StoredConnector> offers) {
      return ConnectorService.this.log(offers).thenRunAsync(() -> {}, thread);
    }
  }
}
