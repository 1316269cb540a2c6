package dev.insitu.benchmarks.statements;

import dev.insitu.alertlog.AlertLogStateMachine;
import dev.insitu.alertlog.store.InMemoryStore;
import dev.insitu.coordinator.dispatch.ShardDispatcher;
import dev.insitu.coordinator.dispatch.SiteStreams;
import dev.insitu.coordinator.feed.RelayFeed;
import dev.insitu.coordinator.gateway.CatalogBootstrap;
import dev.insitu.coordinator.gateway.IncarnationCheck;
import dev.insitu.coordinator.gateway.ListSender;
import dev.insitu.coordinator.gateway.RejectionLogger;
import dev.insitu.coordinator.gateway.SiteGateway;
import dev.insitu.coordinator.gateway.SiteRouter;
import dev.insitu.coordinator.intake.ReportReceiver;
import dev.insitu.coordinator.liveness.Assignment;
import dev.insitu.coordinator.liveness.ClusterView;
import dev.insitu.coordinator.publish.AlertProposer;
import dev.insitu.coordinator.recovery.RecoveryScheduler;
import dev.insitu.coordinator.state.SiteIds;
import dev.insitu.coordinator.supervisor.FilterPlanner;
import dev.insitu.coordinator.supervisor.GapTracker;
import dev.insitu.coordinator.supervisor.Governor;
import dev.insitu.coordinator.work.MemoryBudget;
import dev.insitu.coordinator.work.ShardEnvironment;
import dev.insitu.coordinator.work.Workers;
import dev.insitu.protocol.bounds.Steps;
import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Network;
import dev.insitu.protocol.message.Statement;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Script;
import dev.insitu.rules.Value;
import dev.insitu.transport.Outbox;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/**
 * The control thread of one coordinator in a team of three, while 1,000 sites make first claims. It
 * is the gateway of a third of the sites, and owns a third of the keys. Its shards run on a second
 * thread. It has neither links nor a standby to feed.
 */
final class ControlThread implements Workers, Network {
  private static final int SITES = 1_000;
  private static final List<String> TEAM = List.of("c0", "c1", "c2");
  private static final String SELF = TEAM.get(0);
  private static final long OWNED = 0x9249_2492_4924_9249L;
  private static final int BEAT_MS = Topology.DEFAULT_BEAT_MS;
  private static final int POLL_MS = 10;

  /** A beat's reports come during so many polls. */
  private static final int BUSY_POLLS = 10;

  private static final int BEATS = 40;
  private static final int STATEMENTS_PER_PUSH = 50;
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private record Mail(String from, Message message) {}

  private final Topology topology =
      new Topology(
          IntStream.range(0, SITES)
              .mapToObj(seat -> new Topology.Group("s" + seat, List.of("s" + seat + "/a")))
              .toList(),
          List.of(new Topology.Group("here", TEAM)),
          BEAT_MS);
  private final Assignment assignment =
      new Assignment(
          1,
          true,
          0,
          TEAM,
          IntStream.range(0, Shards.COUNT).mapToObj(ControlThread::memberOf).toList(),
          Map.of("c0", OWNED, "c1", OWNED << 1, "c2", OWNED << 2),
          OWNED,
          List.of(IntStream.range(0, SITES).mapToObj(ControlThread::memberOf).toList()),
          SELF);
  private final ExecutorService worker = Executors.newSingleThreadExecutor();
  private final AtomicInteger turns = new AtomicInteger();
  private final AlertLogStateMachine log = new AlertLogStateMachine(topology, new InMemoryStore());
  private final ShardDispatcher dispatcher;
  private final ReportReceiver receiver;
  private final SiteGateway gateway;
  private final SiteRouter router;
  private final SplittableRandom random;
  private long nowMs = 1_800_000_000_050L;
  private long reports;
  private long keys;
  private long relayedBytes;
  private long mailNanos;
  private long pollNanos;

  ControlThread(Script script, long seed) {
    random = new SplittableRandom(seed);
    List<String> rules = script.rules().stream().map(Rule::text).toList();
    Command found =
        new Command.Found(
            SELF, 1, Plan.ADAPTIVE, script.streams(), rules, 0, FeatureLevel.NEWEST, true);
    log.apply(0, CommandCodec.encode(List.of(found)));
    SiteIds sites = new SiteIds(topology);
    SiteStreams streams = new SiteStreams(sites);
    AlertProposer proposer = new AlertProposer(entry -> new CompletableFuture<>());
    MemoryBudget memory = new MemoryBudget(8L << 30);
    dispatcher =
        new ShardDispatcher(
            topology, new ShardEnvironment(sites, log, proposer, this, memory, out -> {}), streams);
    receiver =
        new ReportReceiver(
            topology,
            log,
            streams,
            dispatcher,
            new RecoveryScheduler(SELF, topology, log, streams, dispatcher, (site, scan) -> {}),
            new GapTracker(topology, log, proposer, streams),
            new FilterPlanner(sites, log, proposer),
            new Governor(topology, sites, memory::bytes, proposer, dispatcher));
    gateway =
        new SiteGateway(
            SELF,
            topology,
            sites,
            this,
            log,
            new CatalogBootstrap(SELF, topology, script, Plan.ADAPTIVE, log, proposer),
            new IncarnationCheck(log, proposer),
            new ListSender(log, proposer),
            new RejectionLogger(log, proposer),
            viewOf(nobody()),
            receiver,
            new RelayFeed(
                sites,
                BEAT_MS,
                this,
                log.sent(),
                () -> FeatureLevel.NEWEST,
                0,
                some -> 0,
                id -> null,
                (site, fed) -> {}));
    router =
        new SiteRouter(
            SELF, topology, sites, this, () -> assignment, TEAM::contains, gateway, receiver);
    gateway.follow(viewOf(assignment));
    dispatcher.acquire(List.of(new Command.Checkpoint(OWNED, 0, Map.of(), List.of())), nowMs);
  }

  private static String memberOf(int number) {
    return TEAM.get(number % TEAM.size());
  }

  private static Assignment nobody() {
    return new Assignment(
        0, false, -1, List.of(), List.of(), Map.of(), Shards.NONE, List.of(), SELF);
  }

  private static ClusterView viewOf(Assignment active) {
    return new ClusterView(active, nobody(), Set.of(), Set.of(), Set.of(), 0, 0);
  }

  /** The rate is that of the whole team. */
  void measure(int claimsPerSecond) {
    int perReport = claimsPerSecond / SITES * BEAT_MS / 1000;
    play(perReport);
    mailNanos = 0;
    pollNanos = 0;
    long before = dispatcher.statements();
    play(perReport);
    double nanos = BEATS * BEAT_MS * 1e6;
    System.out.printf(
        "%d statements, each: %.2f us. Cores: %.3f for messages, %.3f for polls. %d MB relayed%n",
        dispatcher.statements() - before,
        (double) (mailNanos + pollNanos) / (dispatcher.statements() - before) / 1000,
        mailNanos / nanos,
        pollNanos / nanos,
        relayedBytes >> 20);
    worker.shutdownNow();
  }

  private void play(int perReport) {
    for (int beat = 0; beat < BEATS; beat++, reports++) {
      List<Mail> mail = IntStream.range(0, SITES).mapToObj(it -> reportOf(it, perReport)).toList();
      for (int poll = 0; poll < BEAT_MS / POLL_MS; poll++, nowMs += POLL_MS) {
        long startNanos = THREADS.getCurrentThreadCpuTime();
        receiver.setTime(nowMs);
        if (poll < BUSY_POLLS) {
          mail.subList(poll * SITES / BUSY_POLLS, (poll + 1) * SITES / BUSY_POLLS)
              .forEach(one -> router.route(one.from(), one.message(), nowMs));
        }
        long routedNanos = THREADS.getCurrentThreadCpuTime();
        poll();
        mailNanos += routedNanos - startNanos;
        pollNanos += THREADS.getCurrentThreadCpuTime() - routedNanos;
      }
      while (turns.get() > 0) {
        LockSupport.parkNanos(1_000_000);
      }
    }
  }

  private void poll() {
    gateway.poll(Set.of(), List.of(), nowMs);
    receiver.frontiers().poll(assignment, nowMs);
    receiver.poll(router::send);
    dispatcher.poll(nowMs);
    router.flush(false);
  }

  /** The whole report if this is the site's gateway, and else this owner's share of it. */
  private Mail reportOf(int seat, int count) {
    boolean isOwn = memberOf(seat).equals(SELF);
    long beat = topology.beatOf(nowMs) - 1;
    List<Statement> statements = new ArrayList<>();
    for (Lane lane : reports == 0 ? dispatcher.compiledLanes() : List.<Lane>of()) {
      lane.members()
          .forEach(
              rule -> statements.add(new Statement.Allowance(lane.id(), rule.id(), Steps.NONE)));
    }
    List<Statement.OfKey> ofKeys = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      String key = "+" + (386_000_000_000L + keys++ * 7_919L % 1_000_000_007);
      if (isOwn || Shards.contains(OWNED, Shards.of(key))) {
        ofKeys.add(statementOn(key, beat));
      }
    }
    ofKeys.sort(Comparator.comparing(Statement.OfKey::key));
    statements.addAll(ofKeys);
    Message report =
        new Message.Reports(
            isOwn ? Shards.ALL : OWNED,
            reports == 0,
            reports,
            reports + 1,
            beat,
            0,
            log.catalog().version(),
            false,
            statements);
    String member = "s" + seat + "/a";
    return isOwn
        ? new Mail(member, report)
        : new Mail(memberOf(seat), new Message.Relay(member, SELF, report));
  }

  /** A few are of other kinds, or the compiler would make the loops for claims alone. */
  private Statement.OfKey statementOn(String key, long beat) {
    return switch (random.nextInt(STATEMENTS_PER_PUSH)) {
      case 0 -> {
        List<Value> values = List.of(Value.ABSENT, Value.ABSENT, new Value.Int(random.nextInt(9)));
        yield new Statement.Push(0, key, nowMs - BEAT_MS, beat, keys, values);
      }
      case 1 -> new Statement.Release(0, key, Time.MAX_TIME, 0, List.of());
      default ->
          new Statement.Claim(0, key, Statement.ALL_RULES, Time.floor(nowMs), Lane.STANDARD_CLAIM);
    };
  }

  @Override
  public void send(String node, Message message) {
    relayedBytes += Outbox.guessBytes(message);
  }

  @Override
  public boolean isCongested(String node) {
    return false;
  }

  @Override
  public void execute(Runnable turn) {
    turns.incrementAndGet();
    worker.execute(
        () -> {
          try {
            turn.run();
          } finally {
            turns.decrementAndGet();
          }
        });
  }

  @Override
  public void executeCostly(int level, String rule, CostlyTask task) {
    execute(
        () -> {
          task.run();
          task.finish();
        });
  }
}
