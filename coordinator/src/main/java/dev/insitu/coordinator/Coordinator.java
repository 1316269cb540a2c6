package dev.insitu.coordinator;

import dev.insitu.coordinator.catalog.CatalogBootstrap;
import dev.insitu.coordinator.catalog.CatalogSigner;
import dev.insitu.coordinator.catalog.FilterPlanner;
import dev.insitu.coordinator.catalog.RuleStatus;
import dev.insitu.coordinator.catalog.RuleSupervisor;
import dev.insitu.coordinator.gaps.GapTracker;
import dev.insitu.coordinator.gateway.IncarnationCheck;
import dev.insitu.coordinator.gateway.SiteGateway;
import dev.insitu.coordinator.gateway.SiteListing;
import dev.insitu.coordinator.gateway.SiteRouter;
import dev.insitu.coordinator.ingress.Frontiers;
import dev.insitu.coordinator.ingress.Progress;
import dev.insitu.coordinator.ingress.ReportReceiver;
import dev.insitu.coordinator.ingress.ShardDispatcher;
import dev.insitu.coordinator.ingress.SiteStreams;
import dev.insitu.coordinator.list.ListSender;
import dev.insitu.coordinator.liveness.Assignment;
import dev.insitu.coordinator.liveness.ClusterView;
import dev.insitu.coordinator.liveness.LivenessTracker;
import dev.insitu.coordinator.liveness.Timeouts;
import dev.insitu.coordinator.log.AlertLogStateMachine;
import dev.insitu.coordinator.log.AlertProposer;
import dev.insitu.coordinator.memory.MemoryBudget;
import dev.insitu.coordinator.overload.OverloadDetector;
import dev.insitu.coordinator.overload.RulePauser;
import dev.insitu.coordinator.query.QueryClient;
import dev.insitu.coordinator.query.QueryServer;
import dev.insitu.coordinator.recovery.Checkpointer;
import dev.insitu.coordinator.recovery.RecoveryScheduler;
import dev.insitu.coordinator.shard.PieceLimits;
import dev.insitu.coordinator.shard.ShardEnvironment;
import dev.insitu.coordinator.shard.ShardOutput;
import dev.insitu.coordinator.shard.ShardStats;
import dev.insitu.coordinator.shard.Workers;
import dev.insitu.coordinator.state.SiteIds;
import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.cluster.SiteList;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.message.KeyStatus;
import dev.insitu.protocol.message.MemberStatus;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Network;
import dev.insitu.protocol.message.PendingPage;
import dev.insitu.protocol.message.PendingWindow;
import dev.insitu.protocol.message.Request;
import dev.insitu.rules.Script;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.LongConsumer;
import java.util.function.Predicate;

/**
 * One coordinator. It runs on three kinds of thread, so that none waits for another's work:
 *
 * <ul>
 *   <li>one for the {@link LivenessTracker}, whose cost does not depend on traffic;
 *   <li>one for every other method of this class, which only routes messages;
 *   <li>any number of {@link Workers}, which evaluate the keys of the shards that it owns.
 * </ul>
 *
 * <p>Only the alert log is durable. All else can be had again from the sites.
 */
public final class Coordinator {
  /** The slow chores come once in so many beats. */
  private static final int BEATS_PER_ROUND = 2;

  /** Whether a site can be heard, and the last instant that it has reported on. */
  public record Contact(String site, boolean reachable, OptionalLong closedMs) {}

  private final String node;
  private final Topology topology;
  private final Network network;
  private final AlertLogStateMachine alertLog;
  private final AlertProposer proposer;
  private final MemoryBudget memory;
  private final Workers workers;
  private final ArrayDeque<Message> toSelf = new ArrayDeque<>();
  private final LivenessTracker liveness;
  private final SiteListing listing;
  private final CatalogBootstrap bootstrap;
  private final QueryClient queryClient;

  // These are made anew when a site is added or removed.
  private Queue<ShardOutput> outputs;
  private SiteIds sites;
  private SiteStreams streams;
  private ShardDispatcher dispatcher;
  private GapTracker gaps;
  private FilterPlanner planner;
  private RuleSupervisor supervisor;
  private ReportReceiver receiver;
  private SiteGateway gateway;
  private SiteRouter router;
  private OverloadDetector overload;
  private RulePauser pauser;
  private Frontiers frontiers;
  private RecoveryScheduler recovery;
  private Checkpointer checkpointer;
  private QueryServer queryServer;

  private SiteList siteList;

  /** Whether the sites have changed, and the parts have yet to be made for them. */
  private boolean relisted;

  private PieceLimits limits = PieceLimits.USUAL;
  private ClusterView view;
  private LongConsumer alertLatencies = latencyMs -> {};
  private long blockBeat;
  private long flushedMs;
  private long round;
  private boolean ready;
  private boolean timeConfirmed = true;

  /** The rules and the plan count only if the log has none yet. */
  public Coordinator(
      String node,
      Topology topology,
      Script script,
      Plan plan,
      MemoryBudget memory,
      Network network,
      AlertLogStateMachine alertLog,
      AlertProposer proposer,
      Workers workers,
      CatalogSigner signer) {
    this.node = node;
    this.topology = topology;
    this.network = network;
    this.alertLog = alertLog;
    this.proposer = proposer;
    this.memory = memory;
    this.workers = workers;
    liveness = new LivenessTracker(node, topology, network);
    siteList = topology.siteList();
    listing = new SiteListing(siteList, alertLog, proposer);
    bootstrap = new CatalogBootstrap(node, topology, script, plan, alertLog, proposer, signer);
    queryClient = new QueryClient(this::send);
    view = liveness.view();
    makeParts(topology);
  }

  private void makeParts(Topology topology) {
    outputs = new ConcurrentLinkedQueue<>();
    sites = new SiteIds(topology);
    streams = new SiteStreams(sites);
    dispatcher =
        new ShardDispatcher(
            topology,
            new ShardEnvironment(sites, alertLog, proposer, workers, memory, limits, outputs::add),
            streams);
    gaps = new GapTracker(topology, alertLog, proposer, streams);
    planner = new FilterPlanner(sites, alertLog, proposer);
    supervisor = new RuleSupervisor(alertLog, proposer, dispatcher);
    overload = new OverloadDetector(memory.bytes(), topology, sites);
    pauser = new RulePauser(proposer);
    recovery =
        new RecoveryScheduler(
            node, topology, alertLog, streams, dispatcher, (site, scan) -> router.send(site, scan));
    checkpointer = new Checkpointer(topology, proposer, streams, dispatcher);
    receiver =
        new ReportReceiver(
            topology, alertLog, streams, dispatcher, recovery, gaps, planner, overload);
    frontiers = receiver.frontiers();
    gateway =
        new SiteGateway(
            node,
            topology,
            sites,
            network,
            alertLog,
            bootstrap,
            new IncarnationCheck(alertLog, proposer),
            new ListSender(alertLog, proposer),
            view,
            receiver);
    Predicate<String> near = other -> liveness.topology().isNeighbour(node, other);
    router =
        new SiteRouter(
            node, topology, sites, network, () -> view.assignment(), near, gateway, receiver);
    queryServer = new QueryServer(dispatcher, this::send);
    recovery.setLimits(limits);
    router.setLimits(limits);
  }

  /** For a simulation: makes it work in smaller pieces. Call it before anything else. */
  public void useTestLimits(PieceLimits lower) {
    limits = lower;
    makeParts(topology);
  }

  /** Any thread may ask for this. It takes the messages that {@link LivenessTracker#handles}. */
  public LivenessTracker liveness() {
    return liveness;
  }

  public AlertLogStateMachine alertLog() {
    return alertLog;
  }

  /** The sites as they are now. It is the same object for as long as they do not change. */
  public SiteList siteList() {
    return siteList;
  }

  // Clients.

  /** Whether this coordinator is a live member of the active location. */
  public boolean isActive() {
    return view.assignment().active();
  }

  /**
   * The shards that this coordinator owns, and for which some heard site's snapshot is unfinished.
   */
  public long loadingShards() {
    return recovery.loading();
  }

  public long ownedShards() {
    return dispatcher.owned();
  }

  /**
   * Whether there are rules, some location evaluates them, and this one's shards have been ready.
   */
  public boolean isReady() {
    return ready;
  }

  /**
   * Whether it has compiled all rules that its log holds, which after a start or a cut can take
   * seconds. Any thread may ask.
   */
  public boolean hasCompiledRules() {
    return dispatcher.hasCompiledCatalog();
  }

  /** The compiled rules. Any thread may ask. */
  public Collection<Lane> lanes() {
    return dispatcher.compiledLanes();
  }

  /** The sites that verdicts leave out, as far as this coordinator knows. */
  public List<String> unreachable() {
    return List.copyOf(view.unheard());
  }

  /**
   * Empty while it is not known which sites can be heard, as for a moment during a takeover, or
   * while this coordinator is out of touch with the log, where the rules and their lags are kept.
   */
  public Optional<List<RuleStatus>> ruleStatuses(long nowMs) {
    ClusterView latest = liveness.view();
    if (!knowsWhoIsHeard(latest, nowMs) || !hasFreshLog(nowMs)) {
      return Optional.empty();
    }
    return Optional.of(RuleStatus.ofAll(alertLog, latest.unheard(), nowMs));
  }

  private boolean hasFreshLog(long nowMs) {
    return liveness.committedBeat()
        >= topology.beatOf(nowMs - Timeouts.ALERT_DEADLINE_MS + Timeouts.ROUND_TRIP_MS);
  }

  /** It does not while some site is long overdue, and has yet to be called unreachable. */
  private boolean knowsWhoIsHeard(ClusterView latest, long nowMs) {
    return nowMs - topology.timeOf(latest.heardBeat())
        <= Timeouts.ALERT_DEADLINE_MS - Timeouts.ROUND_TRIP_MS;
  }

  /** The verdict on a key's last window. It fails if the key's owner does not answer in time. */
  public CompletableFuture<KeyStatus> keyStatus(String rule, String key, long nowMs) {
    return queryClient.keyStatus(rule, key, nowMs);
  }

  /** The first pending windows after a cursor; of one key, unless that is empty. */
  public CompletableFuture<PendingPage> pendingPage(
      String key, PendingWindow.Cursor after, int limit, long nowMs) {
    return queryClient.pending(key, after, limit, nowMs);
  }

  /** Only the windows of that page. */
  public CompletableFuture<List<PendingWindow>> pending(
      String key, PendingWindow.Cursor after, int limit, long nowMs) {
    return pendingPage(key, after, limit, nowMs).thenApply(PendingPage::windows);
  }

  /** The sites that this coordinator is the active gateway of. */
  public List<Contact> contacts() {
    return gateway.closedBeats().entrySet().stream()
        .map(
            site ->
                new Contact(
                    site.getKey().name(),
                    !gateway.unreachable().contains(site.getKey().name()),
                    site.getValue() == Long.MIN_VALUE
                        ? OptionalLong.empty()
                        : OptionalLong.of(topology.timeOf(site.getValue()))))
        .toList();
  }

  /** Of each shard that this coordinator owns, as of about a second ago. */
  public List<ShardStats> stats() {
    return dispatcher.stats();
  }

  /** How much heap the keys would take that have been moved to the disk. */
  public long spilledBytes() {
    return memory.spillArea().totalBytes();
  }

  public Progress progress(long nowMs) {
    return Progress.of(topology, streams, dispatcher, nowMs);
  }

  /** The listener gets the latency of each of this coordinator's alerts, in milliseconds. */
  public void onAlert(LongConsumer listener) {
    alertLatencies = listener;
  }

  // Links.

  public void receive(String from, Message message, long nowMs) {
    receiver.setTime(nowMs);
    followView(nowMs);
    if (router.handles(from, message)) {
      // Nobody counts on a coordinator that is not fit. After a pause it reads all that had queued
      // up, and answering that or passing it on would fill a site's line.
      if (liveness.isFit()) {
        router.route(from, message, nowMs);
      } else {
        router.drop(from, message);
      }
    } else if (message instanceof Message.Requests ofTeammate) {
      ofTeammate.requests().forEach(frontiers::onRequest);
    } else if (message instanceof Message.KeyAnswer answer) {
      queryClient.receive(answer);
    } else if (message instanceof Message.PendingAnswer answer) {
      queryClient.receive(answer);
    } else if (message instanceof Message.KeyQuery query) {
      queryServer.receive(from, query, nowMs);
    } else if (message instanceof Message.PendingQuery query) {

      queryServer.receive(from, query, nowMs);
    }
  }

  private void send(String to, Message message) {
    if (to.equals(node)) {
      toSelf.add(message);
    } else {
      network.send(to, message);
    }
  }

  // Time.

  /**
   * While the time is a mere proposal that may yet be taken back, it settles and expires nothing.
   */
  public void setTimeConfirmed(boolean confirmed) {
    timeConfirmed = confirmed;
  }

  /** Lets cluster time pass. Call it every few milliseconds. */
  public void poll(long nowMs) {
    followSites(nowMs);
    receiver.setTime(nowMs);
    dispatcher.followCatalog();
    followView(nowMs);
    gateway.setReached(liveness.reachedSites());
    gateway.setMissed(liveness.missedSites());
    gateway.poll(nowMs);
    frontiers.poll(view.assignment(), nowMs);
    frontiers.follow(gateway.unreachable(), view.unheard(), nowMs);
    receiver.poll(router::send);
    recovery.passOnProgress(nowMs);
    overload.onDelay(dispatcher.delayMs(nowMs));
    dispatcher.poll(nowMs);
    queryClient.poll(view.assignment(), knowsWhoIsHeard(view, nowMs), nowMs);
    receiveFromSelf(nowMs);
    queryServer.poll(nowMs);
    receiveFromSelf(nowMs);
    // Just before a beat, the keys of the last one are decided and a checkpoint has least to list.
    long nowRound =
        Math.floorDiv(
            nowMs + Timeouts.HEARTBEAT_INTERVAL_MS / 2, (long) BEATS_PER_ROUND * topology.beatMs());
    if (nowRound != round) {
      round = nowRound;
      startRound(nowMs);
    }
    for (ShardOutput output; (output = outputs.poll()) != null; ) {
      take(output, nowMs);
    }
    if (liveness.isFit()) {
      listing.poll(nowMs);
      bootstrap.poll(nowMs);
      gateway.sendLists(
          timeConfirmed && isActive() && view.assignment().lead().equals(node), nowMs);
    }
    router.flush(isHurried(nowMs));
    recovery.poll(nowMs);
    propose(nowMs);
    liveness.report(
        new MemberStatus.Ingress(
            heardBeat(), gateway.overdue(), List.copyOf(gateway.unreachable()), streams.unheard()));
    ready = view.assignment().isServing() && (ready || dispatcher.isReady());
  }

  /** What its gateway has heard counts only if it also reaches the owners. */
  private long heardBeat() {
    return dispatcher.owned() == Shards.NONE
        ? gateway.heardBeat()
        : Math.min(gateway.heardBeat(), topology.beatOf(streams.earliestShareMs()));
  }

  /**
   * Requests may wait only for the time that a quick log saves, and not while shards load or a
   * heard site is late.
   */
  private boolean isHurried(long nowMs) {
    return recovery.loading() != Shards.NONE
        || (nowMs - flushedMs > Timeouts.ROUND_TRIP_MS && gateway.witness().isLogging())
        || nowMs - streams.earliestShareMs() > topology.beatMs() + Timeouts.ROUND_TRIP_MS;
  }

  private void receiveFromSelf(long nowMs) {
    while (!toSelf.isEmpty()) {
      receive(node, toSelf.remove(), nowMs);
    }
  }

  private void followSites(long nowMs) {
    SiteList latest = listing.current();
    if (latest != siteList) {
      siteList = latest;
      liveness.relist(latest);
      relisted = true;
    }
    if (relisted) {
      liveness.idleView().ifPresent(idle -> startAnew(idle, nowMs));
    }
  }

  /** Drops all shards, and takes them over again from their checkpoints with the new sites. */
  private void startAnew(ClusterView idle, long nowMs) {
    queryServer.clear();
    dispatcher.retain(Shards.NONE, false);
    relisted = false;
    view = idle;
    makeParts(liveness.topology());
    gateway.follow(idle);
    receiver.setTime(nowMs);
    frontiers.follow(gateway.unreachable(), idle.unheard(), nowMs);
  }

  private void followView(long nowMs) {
    ClusterView latest = liveness.view();
    if (latest == view || relisted) {
      return;
    }
    Assignment before = view.assignment();
    view = latest;
    if (latest.assignment() != before) {
      for (int position = 0; position < sites.all().size(); position++) {
        if (!latest.assignment().gatewayOf(position).equals(before.gatewayOf(position))) {
          receiver.onReconnected(sites.all().get(position));
        }
      }
      followAssignment(latest.assignment(), nowMs);
    }
    gateway.follow(latest);
  }

  private void followAssignment(Assignment assignment, long nowMs) {
    if (assignment.owned() != dispatcher.owned()) {
      queryServer.clear();
      checkpointer.abandon();
    }
    dispatcher.retain(assignment.owned(), assignment.active());

    if (!assignment.active()) {
      receiver.reset();
      gaps.clear();
    }
    gaps.onAcquired(assignment.owned() & ~dispatcher.owned(), nowMs);
    recovery.assign(assignment.owned(), nowMs);
  }

  /** A beat's reports and their answers are in when most of it is over, and make one block. */
  private void propose(long nowMs) {
    long beat = Math.floorDiv(nowMs + topology.beatMs() / 3, topology.beatMs());
    if (beat != blockBeat || gateway.witness().hasNewDoubt()) {
      gateway.witness().poll(proposer);
    }
    if (beat == blockBeat) {
      proposer.poll();
    } else {
      blockBeat = beat;
      flushedMs = nowMs;
      proposer.flush();
    }
  }

  private void startRound(long nowMs) {
    Assignment assignment = view.assignment();
    boolean lead =
        assignment.active() && assignment.lead().equals(node) && assignment.owned() != Shards.NONE;
    supervisor.poll(lead, timeConfirmed, nowMs);
    if (!assignment.active()) {
      return;
    }
    dispatcher.tick(nowMs, router::send);
    checkpointer.poll(nowMs);

    if (timeConfirmed) {
      gaps.poll(lead && alertLog.isFounded(), dispatcher, nowMs);
    }
    planner.poll(lead, dispatcher, router, nowMs);
    boolean alertsWait =
        proposer.outbox().isBehind()
            || alertLog.rules().stream().anyMatch(rule -> proposer.isFull(rule.rule().name()));

    memory.update(dispatcher.stats());
    OverloadDetector.Overload load =
        overload.endRound(dispatcher.stats(), alertsWait, nowMs, router::send);
    pauseRules(load, nowMs);
  }

  /** All owners are told, so that none takes a site that is paused for stalled. */
  private void pauseRules(OverloadDetector.Overload load, long nowMs) {
    Set<Request> pauses = new LinkedHashSet<>();
    pauser.endRound(
        load,
        recovery.loading() != Shards.NONE,
        dispatcher,
        (site, pause) -> {
          router.request(site, pause, true);
          pauses.add(pause);
        },
        nowMs);
    if (!pauses.isEmpty()) {
      Message notice = new Message.Requests(true, List.copyOf(pauses));
      view.assignment().members().forEach(member -> send(member, notice));
    }
  }

  private void take(ShardOutput output, long nowMs) {
    if (output instanceof ShardOutput.ToSite request) {
      router.request(request.site(), request.request(), request.urgent());
    } else if (output instanceof ShardOutput.Owed owed) {
      if (isActive()) {
        gaps.onWaiting(owed.site(), owed.fromMs(), nowMs);
      }
    } else if (output instanceof ShardOutput.Pending pending) {
      if (isActive()) {
        gaps.onPending(pending, nowMs);
      }
    } else if (output instanceof ShardOutput.Unanswered owed) {
      frontiers.onUnanswered(owed.site(), owed.sinceMs());
    } else if (output instanceof ShardOutput.Alerted alerted) {
      alertLatencies.accept(alerted.latencyMs());
      supervisor.onAlert(alerted, nowMs);
    } else if (output instanceof ShardOutput.LookUp lookup) {
      recovery.lookUp(lookup.slot(), lookup.urgent());
    } else if (output instanceof ShardOutput.Deferred claim) {
      recovery.lookUpIfRoom(claim.slot(), claim.urgent());
    } else if (output instanceof ShardOutput.Suspect key) {
      recovery.suspect(key.slot(), key.weight());
    } else if (output instanceof ShardOutput.Replay replay) {
      checkpointer.abandon();
      recovery.replay(
          Shards.only(replay.shard()) & dispatcher.owned(), replay.sinceBeat(), replay.site());
    } else {
      checkpointer.take((ShardOutput.Checkpointed) output);
    }
  }
}
