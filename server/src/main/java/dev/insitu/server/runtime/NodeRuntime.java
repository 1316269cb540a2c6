package dev.insitu.server.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.stream.Collectors.toMap;

import dev.insitu.api.health.HealthCollector;
import dev.insitu.api.health.NodeHealth;
import dev.insitu.api.http.HttpLimits;
import dev.insitu.api.http.HttpServer;
import dev.insitu.api.http.Problem;
import dev.insitu.connectors.ConnectorRunner;
import dev.insitu.connectors.NativeCodecs;
import dev.insitu.host.Build;
import dev.insitu.host.NativeFolder;
import dev.insitu.host.Reloaded;
import dev.insitu.host.clock.ClockCheckpointer;
import dev.insitu.host.clock.ClockFile;
import dev.insitu.host.clock.MachineClocks;
import dev.insitu.host.clock.WallClockSteps;
import dev.insitu.host.config.FoundingScript;
import dev.insitu.host.config.NodeConfig;
import dev.insitu.protocol.clock.ClusterClock;
import dev.insitu.protocol.cluster.SiteList;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.proto.NodeBuild;
import dev.insitu.replication.LogSettings;
import dev.insitu.replication.RaftLog;
import dev.insitu.replication.ReplicatedLog;
import dev.insitu.rules.Script;
import dev.insitu.server.identity.Identities;
import dev.insitu.transport.CertificateCheck;
import dev.insitu.transport.CoordinatorSignatures;
import dev.insitu.transport.GatheringExecutor;
import dev.insitu.transport.HttpsCertificate;
import dev.insitu.transport.Links;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.time.Clock;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ScheduledFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What every node has around its core: a thread, a clock, links, a log and an HTTP server. */
@SuppressWarnings("NullAway.Init") // The rest is made in start.
public final class NodeRuntime implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(NodeRuntime.class);
  public static final long POLL_MS = 10;
  private static final long METRICS_MS = 500;

  /** How long a client's call may wait for the core, the log or other nodes. */
  private static final long TIMEOUT_MS = 5000;

  private final NodeConfig config;
  private final Script script;
  private final MachineClocks machine;
  private final WallClockSteps wallSteps;
  private final CoreThread core = new CoreThread();
  private final GatheringExecutor mail = new GatheringExecutor(core);
  private final Links links;
  private final Identities identities;
  private final Reloaded<CertificateCheck> certificate;
  private final Reloaded<CoordinatorSignatures> signatures;
  private final Optional<Reloaded<HttpsCertificate>> httpsCertificate;

  private final EventLoopWatchdog watchdog;
  private final LiveHeap heap;
  private final ClusterClock clock;
  private final ClockCheckpointer clockCheckpointer;
  private final NodeMetrics metrics = new NodeMetrics();
  private final CompletableFuture<Void> opened = new CompletableFuture<>();
  private final AppendMonitor appends = new AppendMonitor(this::monotonicMs, LOG::warn);
  private final LevelWatcher levels;
  private final NodeHealth health;
  private final HealthCollector healthCollector;
  private final RulesFileCheck rulesFileCheck;
  private final MembershipWatcher membership;
  private final CoreThread configThread = newThread("config");
  private volatile Topology topology;
  private volatile Role role;
  private volatile ReplicatedLog log;
  private volatile HttpServer http;
  private volatile ConnectorRunner connectorRunner;
  private @Nullable ScheduledFuture<?> nextPoll;

  public NodeRuntime(NodeConfig config, Clock wall) throws IOException {
    this.config = config;
    this.topology = config.topology();
    NativeFolder.require(config.data());
    NativeFolder.offerToNetty(config.data());
    this.script = FoundingScript.read(config.rules());
    this.rulesFileCheck = new RulesFileCheck(config.rules(), script, metrics);
    this.machine = new MachineClocks(wall);
    this.wallSteps = new WallClockSteps(wall::millis, machine::monotonicMs);
    this.membership =
        new MembershipWatcher(
            config,
            later -> core.execute(() -> reconfigure(later)),
            core.end()::completeExceptionally);
    this.links = new Links(config, mail, this::receive, this::intercept);
    this.signatures = CoordinatorSignatures.follow(config.tls(), this::topology);
    this.identities = new Identities(this);
    this.watchdog = new EventLoopWatchdog(core);
    this.heap = LiveHeap.ofThisProcess(machine::monotonicMs);
    ClockFile file = new ClockFile(config.data().resolve("clock"));
    this.clock =
        new ClusterClock(config.name(), config.topology(), links, machine.read(), file.read());
    this.clockCheckpointer = new ClockCheckpointer(machine, clock, file);
    this.certificate =
        CertificateCheck.follow(
            config.tls(), () -> new CertificateCheck(config.name(), config.tls()));
    this.httpsCertificate =
        config.https().isEmpty()
            ? Optional.empty()
            : Optional.of(HttpsCertificate.follow(config.https().get()));
    this.health =
        new NodeHealth(
            config.name(),
            certificate,
            wall,
            () ->
                diskFailure()
                    .or(this::removal)
                    .or(() -> log.unavailability())
                    .or(role::hindrance)
                    .or(identities::hindrance),
            () -> warning(wall.instant()));
    this.levels = new LevelWatcher(config.data());
    this.healthCollector =
        new HealthCollector(
            config.name(),
            this::topology,
            links,
            () -> health.status().withNote(role.note()).with(build()));
    metrics.gauge(
        "insitu_feature_level",
        "The cluster's feature level, as far as this node has learned it",
        () -> levels.build().getLevel());
    metrics.describe(health, this::firstCertificateExpiry);
    metrics.gauge(
        "insitu_longest_task_seconds",
        "The longest that the core thread spent on one task in the last five to ten seconds",
        watchdog::longestTaskSeconds);
    metrics.gauge(
        "insitu_heap_live_bytes", "Heap that the last collection left in use", heap::bytes);
    metrics.coreCounter(
        "insitu_log_failed_appends_total",
        "Entries of this node's own that its log did not take",
        appends::failures);
  }

  public void start(Role role) throws IOException {
    this.role = role;
    configThread.repeat(LiveHeap.POLL_MS, heap::poll);
    try {
      log = role.openLog();
    } finally {
      opened.complete(null);
    }
    metrics.describe(config.name(), links, log);
    metrics.describe(links.distant().byRule(), role::catalog);
    if (NativeFolder.runsCode(config.data())) {
      NativeCodecs.unpackInto(config.data().resolve("scratch-codecs"));
    }
    connectorRunner =
        new ConnectorRunner(
            List.of(),
            () -> leadsLog() && !role.holdsConnectors(),
            this::nowMs,
            metrics.registry());
    role.startConnectors();
    InetSocketAddress address = config.listen().http().resolve();
    http =
        role.serve(
            new HttpServer.Settings(address, identities, config.https(), HttpLimits.DEFAULT));
    if (config.https().isEmpty() && !address.getAddress().isLoopbackAddress()) {
      LOG.warn("HTTP is plain, so tokens and events cross the network in the clear");
    }
    links.open();
    identities.start();
    configThread.repeat(METRICS_MS, identities::save);
    core.execute(this::poll);
    core.repeat(METRICS_MS, metrics::copyFromCore);
    core.repeat(METRICS_MS, health::logChange);
    configThread.repeat(METRICS_MS, membership::poll);
    configThread.repeat(METRICS_MS, () -> levels.follow(role.catalog().level()));
    watchdog.start();
    clockCheckpointer.start();
    LOG.info(
        "{} has started, with HTTP on {}, as build {}",
        config.name(),
        config.listen().http(),
        Build.VERSION);
  }

  /** Joins this node's group as a voter. The replica is called on the given thread. */
  public ReplicatedLog joinGroup(ReplicatedLog.Replica replica, CoreThread thread)
      throws IOException {
    // The log may call its replica before it is returned, and the replica may call the log.
    thread.execute(opened::join);
    return RaftLog.open(logSettings(), new GuardedReplica(replica, thread), thread);
  }

  /** A further thread, on which a bug stops the node as one on the core thread does. */
  public CoreThread newThread(String name) {
    CoreThread thread = new CoreThread(name);
    thread
        .end()
        .whenComplete(
            (closed, bug) -> {
              if (bug != null) {
                core.end().completeExceptionally(bug);
              }
            });
    return thread;
  }

  /** A coordinator without a vote is named among the members, though it never joins them. */
  public LogSettings logSettings() {
    boolean wide = config.isCoordinator();
    List<String> members = wide ? config.topology().voters() : config.group().members();
    return new LogSettings(
        config.name(),
        config.data().resolve("log"),
        config.listen().replication().resolve(),
        Stream.concat(members.stream(), Stream.of(config.name()))
            .distinct()
            .collect(toMap(name -> name, name -> () -> config.peers().of(name).replication())),
        name -> wide && topology.coordinators().contains(name),
        config.tls(),
        wide ? LogSettings.Profile.WIDE : LogSettings.Profile.LOCAL,
        config.peers()::certifiedFrom,
        config.shardSecret(),
        config.topology().beatMs());
  }

  private NodeBuild build() {
    return levels.build().toBuilder().setConnectors(connectorRunner.names()).build();
  }

  private boolean intercept(String from, Message message) {
    return identities.intercept(from, message) || role.intercept(from, message);
  }

  private void receive(String from, Message message) {
    if (!clock.receive(from, message, monotonicMs()) && !healthCollector.receive(from, message)) {
      role.receive(from, message);
    }
  }

  private void reconfigure(Topology later) {
    topology = later.with(topology.siteList());
    clock.reconfigure(topology);
    role.reconfigure(topology);
    links.reconfigure(topology);
  }

  /** Follows a change of the sites. Call it on the core thread. */
  public void relist(SiteList sites) {
    topology = topology.with(sites);
    clock.reconfigure(topology);
    links.reconfigure(topology);
  }

  /** The sites that this node's deployment file lists now. Any thread may ask. */
  public SiteList sitesInFile() {
    return membership.sitesInFile();
  }

  private Optional<String> warning(Instant now) {
    return Stream.of(
            httpsCertificate.flatMap(it -> it.get().problem(now)),
            appends.warning(),
            heap.warning(),
            role.warning(),
            connectorRunner.warning(),
            rulesFileCheck.warning())
        .flatMap(Optional::stream)
        .reduce((first, second) -> first + "; " + second);
  }

  private Instant firstCertificateExpiry() {
    Instant ofLinks = certificate.get().expiry();
    return httpsCertificate.map(it -> it.get().expiry()).filter(ofLinks::isAfter).orElse(ofLinks);
  }

  private boolean leadsLog() {
    return log.leader().filter(config.name()::equals).isPresent() && hindrance().isEmpty();
  }

  private void poll() {
    wallSteps.poll(() -> clock.doubt(monotonicMs()));
    clock.poll(monotonicMs());
    clock.compare(monotonicMs());
    healthCollector.poll(monotonicMs());
    role.poll();
    nextPoll = core.schedule(role.pauseMs(), this::pollAfterMail);
  }

  private void pollAfterMail() {
    nextPoll = null;
    if (mail.release()) {
      core.execute(this::poll);
    } else {
      poll();
    }
  }

  /** Brings the next poll forward. Call it on the core thread. */
  public void pollWithin(long delayMs) {
    if (nextPoll != null && nextPoll.getDelay(MILLISECONDS) > delayMs) {
      nextPoll.cancel(false);
      nextPoll = core.schedule(delayMs, this::pollAfterMail);
    }
  }

  /** Why the log or the core can't serve now, if it can't. */
  public Optional<String> hindrance() {
    return breakdown().or(() -> log.isCaughtUp() ? Optional.empty() : log.unavailability());
  }

  /** The same, but for a log that has yet to catch up. */
  public Optional<String> breakdown() {
    return diskFailure().or(log::failure).or(watchdog::hindrance);
  }

  /** What has stopped the core, if it was no bug but a file that could not be used. */
  public Optional<String> diskFailure() {
    return core.end().isCompletedExceptionally()
        ? core.end()
            .handle((closed, failure) -> Optional.ofNullable(failure))
            .join()
            .filter(UncheckedIOException.class::isInstance)
            .map(Throwable::getCause)
            .map(Throwable::getMessage)
        : Optional.empty();
  }

  /** Why this node's site must save no more events, if it has been removed. Any thread may ask. */
  public Optional<String> removal() {
    String site = config.group().name();
    return links.isSiteRemoved() || sitesInFile().isRemoved(site)
        ? Optional.of(
            "the site " + site + " has been removed from the cluster, and saves no events")
        : Optional.empty();
  }

  /** Also covers a group without a majority, in which a node may still serve some calls. */
  public Optional<String> whyNotReady() {
    return health.whyNotReady();
  }

  /** See {@link ReplicatedLog#forceVote}. The name guards against a mistaken address. */
  public void forceVote(String node) {
    if (!node.equals(config.name())) {
      throw Problem.conflict("this node is " + config.name() + ", not " + node);
    } else if (!log.forceVote()) {
      throw Problem.conflict(
          node + " is not waiting for an absent member or a lost disk, so nothing was done");
    }
  }

  /** See {@link Role#leave}. */
  public CompletableFuture<?> leave() {
    return role.leave();
  }

  public CompletableFuture<HealthCollector.Report> askAllNodes() {
    return forClient(
        core.ask(() -> healthCollector.ask(monotonicMs())).thenCompose(report -> report),
        "this node is too busy to ask the others");
  }

  /** Asks the core once it has applied all that was committed before this call. */
  public <T> CompletableFuture<T> askUpToDate(Supplier<T> question) {
    return forClient(
        log.barrier().thenCompose(passed -> core.ask(question)),
        "this node can't reach a majority of its group");
  }

  /** The outcome as a client should hear it: in bounded time, and any failure as a problem. */
  public <T> CompletableFuture<T> forClient(CompletableFuture<T> outcome, String excuse) {
    return outcome
        .copy()
        .orTimeout(TIMEOUT_MS, MILLISECONDS)
        .exceptionally(
            failure -> {
              Throwable cause =
                  failure instanceof CompletionException ? failure.getCause() : failure;
              throw cause instanceof Problem problem
                  ? problem
                  : Problem.unavailable(log.unavailability().orElse(excuse));
            });
  }

  public long monotonicMs() {
    return machine.monotonicMs();
  }

  public long nowMs() {
    return clock.now(monotonicMs());
  }

  public NodeConfig config() {
    return config;
  }

  /** That of the config, with the coordinators and sites as they are now. Any thread may ask. */
  public Topology topology() {
    return topology;
  }

  public RulesFileCheck rulesFileCheck() {
    return rulesFileCheck;
  }

  /** The rules file. It is only this node's vote on what a new cluster starts with. */
  public Script script() {
    return script;
  }

  public CoreThread core() {
    return core;
  }

  /** Under the key and the authorities that this node's files have now. */
  public CoordinatorSignatures signatures() {
    return signatures.get();
  }

  public Identities identities() {
    return identities;
  }

  public ConnectorRunner connectors() {
    return connectorRunner;
  }

  public Links links() {
    return links;
  }

  /** The time by which a site saves and closes. */
  public long savingMs() {
    return clock.notAhead(monotonicMs());
  }

  /** Whether this node has cluster time, and no sign of having lost some of it. */
  public boolean knowsTime() {
    return !wallSteps.isAhead() && clock.isSet() && !clock.isInDoubt();
  }

  public ClusterClock clock() {
    return clock;
  }

  public ReplicatedLog log() {
    return log;
  }

  public LiveHeap heap() {
    return heap;
  }

  public AppendMonitor appends() {
    return appends;
  }

  public NodeMetrics metrics() {
    return metrics;
  }

  @Override
  public void close() {
    configThread.close();
    identities.close();
    certificate.close();
    signatures.close();
    httpsCertificate.ifPresent(Reloaded::close);
    watchdog.close();
    clockCheckpointer.close();
    if (connectorRunner != null) {
      connectorRunner.close();
    }
    if (http != null) {
      http.close();
    }
    if (log != null) {
      log.close();
    }
    core.close();
    if (role != null) {
      role.close();
    }
    links.close();
  }
}
