package dev.insitu.coordinator;

import dev.insitu.alertlog.AlertLogStateMachine;
import dev.insitu.alertlog.RuleStatus;
import dev.insitu.coordinator.copy.Holdings;
import dev.insitu.coordinator.dispatch.Progress;
import dev.insitu.coordinator.evaluation.KeySnapshot;
import dev.insitu.coordinator.gateway.CatalogBootstrap;
import dev.insitu.coordinator.gateway.CatalogSigner;
import dev.insitu.coordinator.gateway.SiteListing;
import dev.insitu.coordinator.liveness.ClusterView;
import dev.insitu.coordinator.liveness.LivenessTracker;
import dev.insitu.coordinator.publish.AlertDetour;
import dev.insitu.coordinator.publish.AlertProposer;
import dev.insitu.coordinator.query.QueryClient;
import dev.insitu.coordinator.sent.SentFetcher;
import dev.insitu.coordinator.work.MemoryBudget;
import dev.insitu.coordinator.work.PieceLimits;
import dev.insitu.coordinator.work.ShardStats;
import dev.insitu.coordinator.work.Workers;
import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.cluster.SiteList;
import dev.insitu.protocol.cluster.Timeouts;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.message.KeyStatus;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Network;
import dev.insitu.protocol.message.PendingPage;
import dev.insitu.protocol.message.PendingWindow;
import dev.insitu.rules.Script;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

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
  private final AlertDetour detour;
  private final SentFetcher fetcher;

  private Pipeline pipeline;
  private SiteList siteList;

  /** Whether the sites have changed, and the parts have yet to be made for them. */
  private boolean relisted;

  private PieceLimits limits = PieceLimits.USUAL;
  private Consumer<KeySnapshot> audit = key -> {};
  private ClusterView view;
  private LongConsumer alertLatencies = latencyMs -> {};
  private Consumer<String> losses = why -> {};
  private boolean ready;
  private boolean timeConfirmed = true;
  private boolean wantsStandby = true;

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
    detour = new AlertDetour(proposer, network);
    fetcher = new SentFetcher(node, topology, alertLog.sent(), network, workers::execute);
    view = liveness.view();
    pipeline = newPipeline(topology, view);
  }

  private Pipeline newPipeline(Topology sited, ClusterView first) {
    return new Pipeline(
        new Pipeline.Host(
            node,
            network,
            this::send,
            alertLog,
            proposer,
            workers,
            memory,
            liveness,
            bootstrap,
            why -> losses.accept(why)),
        sited,
        limits,
        audit,
        first);
  }

  /**
   * For a simulation: makes it work in smaller pieces, and show each key that it evaluates. Call it
   * before anything else.
   */
  public void useTestLimits(PieceLimits lower, Consumer<KeySnapshot> onEvaluated) {
    audit = onEvaluated;
    limits = lower;
    fetcher.setLimits(lower);
    pipeline = newPipeline(topology, view);
  }

  /** For a test of the cold takeover: makes it name no standby. */
  public void useNoStandby() {
    wantsStandby = false;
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
    return pipeline.loadingShards() & ownedShards();
  }

  /** The shards whose verdicts it gives. A member of the standby team has none. */
  public long ownedShards() {
    return isActive() ? pipeline.shards().owned() : Shards.NONE;
  }

  /** The shards of which it has nothing to load or to copy. */
  public long heldShards() {
    return pipeline.heldShards();
  }

  /** The voter of the alert log that needs none of the sites' events now, if there is one. */
  public Optional<String> sparedVoter() {
    return view.sparedVoter(topology);
  }

  /** For a simulation's audit. */
  public Holdings holdings() {
    return pipeline.holdings();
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
    return pipeline.shards().hasCompiledCatalog();
  }

  /** The compiled rules. Any thread may ask. */
  public Collection<Lane> lanes() {
    return pipeline.shards().compiledLanes();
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
    return pipeline.contacts();
  }

  /** Of each shard that this coordinator owns, as of about a second ago. */
  public List<ShardStats> stats() {
    return pipeline.shards().stats();
  }

  /** About the heap that its keys take, with the work that is open on them. */
  public long heldBytes() {
    return memory.use().totalBytes() + proposer.outbox().heldBytes();
  }

  public MemoryBudget memory() {
    return memory;
  }

  /** How much heap the keys would take that have been moved to the disk. */
  public long spilledBytes() {
    return memory.spillArea().totalBytes();
  }

  public Progress progress(long nowMs) {
    return isActive() ? pipeline.progress(nowMs) : Progress.NONE;
  }

  /** The listener gets the latency of each of this coordinator's alerts, in milliseconds. */
  public void onAlert(LongConsumer listener) {
    alertLatencies = listener;
  }

  /** The listener is told why, whenever this member of the standby loses shards. */
  public void onLostShards(Consumer<String> listener) {
    losses = listener;
  }

  // Links.

  public void receive(String from, Message message, long nowMs) {
    followView(nowMs);
    boolean isOfPeer = !pipeline.isOfSite(from, message);
    if (isOfPeer && message instanceof Message.KeyAnswer answer) {
      queryClient.receive(answer);
    } else if (isOfPeer && message instanceof Message.PendingAnswer answer) {
      queryClient.receive(answer);
    } else if (isOfPeer
        && message instanceof Message.Envelope envelope
        && envelope.body().hasDetouredAlerts()) {
      detour.receive(envelope.body().getDetouredAlerts(), nowMs);
    } else if (!fetcher.receive(from, message, liveness.isFit())) {
      pipeline.receive(from, message, nowMs);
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
    liveness.setWantsStandby(wantsStandby && alertLog.catalog().level().allows(FeatureLevel.V15));
    followSites(nowMs);
    followView(nowMs);
    pipeline.takeIn(nowMs);
    queryClient.poll(view.assignment(), knowsWhoIsHeard(view, nowMs), nowMs);
    receiveFromSelf(nowMs);
    pipeline.advance(timeConfirmed, alertLatencies, nowMs);
    fetcher.poll(view, pipeline.isSettled(), nowMs);
    receiveFromSelf(nowMs);
    if (liveness.isFit()) {
      listing.poll(nowMs);
      bootstrap.poll(nowMs);
    }
    pipeline.flush(timeConfirmed, nowMs);
    if (isActive()) {
      detour.send(liveness.detoursToLog(), nowMs);
    }
    ready = view.assignment().isServing() && (ready || pipeline.shards().isReady());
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

  private void startAnew(ClusterView idle, long nowMs) {
    relisted = false;
    view = liveness.view();
    pipeline = pipeline.relisted(liveness.topology(), idle, view, nowMs);
  }

  private void followView(long nowMs) {
    view = relisted ? view : liveness.view();
    pipeline.follow(view, nowMs);
  }
}
