package dev.insitu.server.coordinator;

import dev.insitu.api.http.HttpServer;
import dev.insitu.api.routes.Api;
import dev.insitu.coordinator.Coordinator;
import dev.insitu.coordinator.liveness.ClusterView;
import dev.insitu.coordinator.liveness.LivenessTracker;
import dev.insitu.coordinator.liveness.LogPlacement;
import dev.insitu.coordinator.recovery.HandBackDelay;
import dev.insitu.coordinator.work.MemoryBudget;
import dev.insitu.host.config.NodeConfig;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.cluster.Timeouts;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.message.Message;
import dev.insitu.replication.ReplicatedLog;
import dev.insitu.replication.election.Rank;
import dev.insitu.server.alertlog.AlertLogService;
import dev.insitu.server.list.ListRecovery;
import dev.insitu.server.runtime.CoreThread;
import dev.insitu.server.runtime.NodeRuntime;
import dev.insitu.server.runtime.Role;
import dev.insitu.transport.CertifiedCatalogs;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Joins a {@link Coordinator} to the alert log, its links and its clients. */
public final class CoordinatorNode implements Role {
  private static final Logger LOG = LoggerFactory.getLogger(CoordinatorNode.class);

  private final NodeRuntime runtime;
  private final AlertLogService logService;
  private final ScratchFile scratch;
  private final WorkerPool workers;
  private final RocksDbKeyDisk keyDisk;
  private final CoreThread livenessThread;
  private final PhaseMonitor phases;
  private final Coordinator coordinator;
  private final CoordinatorMonitor monitor;
  private final CoordinatorService service;
  private final ListRecovery lostLists;
  private final LogPlacement placement;

  private boolean tracking;

  public CoordinatorNode(NodeRuntime runtime) throws IOException {
    this.runtime = runtime;
    phases =
        new PhaseMonitor(runtime.topology().beatMs(), runtime::nowMs, runtime.metrics().registry());
    logService = new AlertLogService(runtime, phases::onCommit);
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
    // Saves the feed's bytes and the standby's memory. It is off because every takeover is then
    // cold, and alerts are late for as long as it loads. Turn it on, at all coordinators, only to
    // measure that. See journal/who-is-warm.md.
    if (Boolean.getBoolean("insitu.noStandby")) {
      coordinator.useNoStandby();
    }

    monitor = new CoordinatorMonitor(runtime, logService, coordinator, workers, phases);
    service = new CoordinatorService(runtime, logService, coordinator, monitor, workers);
    lostLists = new ListRecovery(runtime, logService.state());
    placement = new LogPlacement(coordinator.liveness());
  }

  private Coordinator newCoordinator() throws IOException {
    NodeConfig config = runtime.config();
    return new Coordinator(
        config.name(),
        config.topology(),
        runtime.script(),
        config.plan(),
        MemoryBudget.forHeap(Runtime.getRuntime().maxMemory(), keyDisk, scratch),
        phases.watching(runtime.links()),
        logService.state(),
        logService.proposer(),
        workers,
        new CertifiedCatalogs(runtime::signatures));
  }

  @Override
  public HttpServer serve(HttpServer.Settings settings) throws IOException {
    WarmupCluster.runInBackground();
    return Api.forCoordinator(settings, service);
  }

  @Override
  public void startConnectors() {
    service.connectors().start();
  }

  @Override
  public boolean holdsConnectors() {
    return service.connectors().areHeld();
  }

  @Override
  public ReplicatedLog openLog() throws IOException {
    return logService.openLog(() -> coordinator.liveness().view().assignment().logVoter());
  }

  @Override
  public CompletableFuture<?> leave() {
    return service.standby().leave();
  }

  @Override
  public void close() {
    service.close();
    lostLists.close();
    livenessThread.close();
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
      livenessThread.execute(
          () -> coordinator.liveness().receive(from, message, runtime.monotonicMs()));
    } else if (message instanceof Message.OfLog ofLog) {
      logService.receive(from, ofLog);
    } else if (message instanceof Message.Envelope envelope && envelope.body().hasListPage()) {
      lostLists.receive(from, envelope.body().getListPage());
    } else if (message instanceof Message.Envelope envelope
        && (envelope.body().hasDigestQuestion() || envelope.body().hasDigestAnswer())) {
      logService.receiveDigest(from, envelope.body());
    } else {
      return service.intercept(from, message);
    }
    return true;
  }

  @Override
  public void receive(String from, Message message) {
    if (message instanceof Message.ForPeople shown) {
      service.receive(from, shown);
    } else if (message instanceof Message.LogMark mark) {
      logService.receive(from, mark);
    } else if (message instanceof Message.Envelope envelope && envelope.body().hasLogNote()) {
      logService.receive(from, envelope.body().getLogNote());
    } else if (runtime.clock().isUsable()) {
      if (message instanceof Message.Reports reports && !isTeammate(from)) {
        phases.onReports(from, reports);
      }
      coordinator.receive(from, message, runtime.nowMs());
    }
  }

  private boolean isTeammate(String node) {
    return runtime.topology().teamOf(runtime.config().name()).members().contains(node);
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
      liveness.onLostMember(member -> runtime.log().doubt(member));
      liveness.onMove(LOG::warn);
      HandBackDelay handBack = new HandBackDelay();
      Runnable poll = () -> pollLiveness(handBack);
      // While the links are not read, silence says nothing, so their stalls must count as pauses.
      runtime.links().repeat(NodeRuntime.POLL_MS, () -> livenessThread.execute(poll));
    }
    logService.poll(this::siteMembers);
    if (runtime.clock().isUsable()) {
      coordinator.setTimeConfirmed(runtime.clock().isConfirmed());
      coordinator.poll(runtime.nowMs());
    }
    runtime.clock().followLead(view().assignment().lead(), runtime.monotonicMs());
    placeLeader(runtime.log());
    monitor.poll(caughtUp);
    service.poll(caughtUp);
    lostLists.setCaughtUp(caughtUp);
  }

  private void pollLiveness(HandBackDelay handBack) {
    LivenessTracker liveness = coordinator.liveness();
    liveness.setCompiled(
        WarmupCluster.isDone()
            && coordinator.hasCompiledRules()
            && handBack.isOver(
                liveness, coordinator.alertLog(), runtime.nowMs(), runtime.monotonicMs()));
    workers.watch(runtime.monotonicMs());
    // The log may fall behind or catch up between two questions.
    boolean wasBehind = runtime.log().isMerelyBehind();
    Optional<String> ofNode = runtime.hindrance();
    boolean isBehind = wasBehind || runtime.log().isMerelyBehind();
    Optional<String> hindrance = (isBehind ? runtime.breakdown() : ofNode).or(workers::hindrance);
    if (liveness.isFit()) {
      hindrance.ifPresent(
          why -> LOG.warn("This coordinator leaves its work to others, as {}", why));
    }
    liveness.setBehind(isBehind);
    liveness.setCommitting(runtime.log().reachesLeader(Timeouts.LOG_SILENCE_MS));
    liveness.poll(hindrance.isEmpty(), runtime.monotonicMs(), runtime.nowMs());
  }

  private void placeLeader(ReplicatedLog log) {
    String node = runtime.config().name();
    ClusterView view = view();
    log.setRank(
        view.assignment().lead().equals(node)
            ? Rank.HEIR
            : view.isStandby() ? Rank.PREFERRED : Rank.ORDINARY);
    log.spare(coordinator.sparedVoter());
    placement
        .poll(log.leader().equals(Optional.of(node)), log.hasLaggard(), runtime.monotonicMs())
        .ifPresent(log::handOver);
  }

  /** The members of the sites whose gateway this is. Neighbours are of different sites. */
  private List<String> siteMembers() {
    Set<String> own =
        coordinator.contacts().stream().map(Coordinator.Contact::site).collect(Collectors.toSet());
    if (own.isEmpty()) {
      return List.of();
    }
    return runtime.topology().sites().stream()
        .filter(site -> own.contains(site.name()))
        .flatMap(
            site -> site.members().stream().map(it -> Map.entry(site.members().indexOf(it), it)))
        .sorted(Map.Entry.comparingByKey())
        .map(Map.Entry::getValue)
        .toList();
  }

  @Override
  public Message.Catalog catalog() {
    return logService.state().catalog();
  }

  ClusterView view() {
    return coordinator.liveness().view();
  }

  @Override
  public Optional<String> hindrance() {
    return monitor.hindrance();
  }

  @Override
  public Optional<String> warning() {
    return monitor.warning(service.connectors()).or(lostLists::warning);
  }

  @Override
  public String note() {
    return coordinator.loadingShards() == Shards.NONE
        ? ""
        : "it is still loading the sites' snapshots, and meanwhile asks for the keys that it needs";
  }
}
