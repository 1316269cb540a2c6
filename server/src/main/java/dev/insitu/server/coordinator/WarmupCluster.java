package dev.insitu.server.coordinator;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.insitu.alertlog.AlertLogStateMachine;
import dev.insitu.alertlog.store.InMemoryStore;
import dev.insitu.casework.Casework;
import dev.insitu.coordinator.Coordinator;
import dev.insitu.coordinator.gateway.CatalogSigner;
import dev.insitu.coordinator.liveness.LivenessTracker;
import dev.insitu.coordinator.publish.AlertProposer;
import dev.insitu.coordinator.work.MemoryBudget;
import dev.insitu.coordinator.work.Workers;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.codec.link.LinkDecoder;
import dev.insitu.protocol.codec.link.LinkEncoder;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.Network;
import dev.insitu.rules.Event;
import dev.insitu.rules.Script;
import dev.insitu.rules.Value;
import dev.insitu.server.runtime.Jit;
import dev.insitu.site.Site;
import dev.insitu.site.log.Batch;
import dev.insitu.site.log.BatchCodec;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A few sites and a coordinator that find made-up matches on one thread, and are then thrown away.
 * Ordinary traffic seldom reaches an alert, so without this a coordinator would meet its first
 * flood with code that is neither loaded nor compiled.
 */
final class WarmupCluster implements Workers {
  private static final Logger LOG = LoggerFactory.getLogger(WarmupCluster.class);
  private static final String COORDINATOR = "coordinator";
  private static final List<String> SITES = List.of("one", "two", "three", "four");
  static final int BEATS = 22;
  private static final int BEATS_PER_TAKEOVER = 6;
  private static final int POLLS_PER_BEAT = 10;
  private static final int KEYS_PER_BEAT = 100;
  private static final int NEAR_MATCHES = 400;
  private static final String RULES =
      """
      CREATE STREAM s (k TEXT, n INT, p UNCERTAIN BOOLEAN);
      CREATE RULE total ON s PARTITION BY k WITHIN 10 MINUTES WHERE p
        HAVING COUNT(DISTINCT site) >= 2 AND SUM(n) > 2000
        WITH PROBABILITY >= 0.7 QUIET 10 MINUTES;
      CREATE RULE steps ON s PARTITION BY k WITHIN 5 MINUTES
        PATTERN (small large large) DEFINE small AS p AND n < 10, large AS p AND n > 500
        WITH PROBABILITY >= 0.7;
      """;

  private static final AtomicBoolean STARTED = new AtomicBoolean();
  private static final CompletableFuture<Long> DONE = new CompletableFuture<>();

  private final Script script = Script.parse(RULES);
  private final Topology topology =
      new Topology(
          SITES.stream().map(name -> new Topology.Group(name, List.of(name + "-a"))).toList(),
          List.of(new Topology.Group("location", List.of(COORDINATOR))),
          Topology.DEFAULT_BEAT_MS);
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final Map<String, Site> sites = new LinkedHashMap<>();
  private final AlertLogStateMachine alertLog = Casework.openLog(topology, new InMemoryStore());
  private final AlertProposer proposer = new AlertProposer(this::appendToAlertLog);
  private Coordinator coordinator = newCoordinator();
  private final SplittableRandom random = new SplittableRandom(1);
  private long index;
  private long nowMs = 1_000_000_000_000L;

  private WarmupCluster() {
    for (Topology.Group group : topology.sites()) {
      String member = group.members().get(0);
      Site site = new Site(member, topology, new Links(member), entry -> append(member, entry));
      sites.put(member, site);
      site.onLeadership(true);
    }
  }

  private Coordinator newCoordinator() {
    return new Coordinator(
        COORDINATOR,
        topology,
        script,
        Plan.ADAPTIVE,
        new MemoryBudget(Long.MAX_VALUE),
        new Links(COORDINATOR),
        alertLog,
        proposer,
        this,
        CatalogSigner.NONE);
  }

  /** It takes some seconds, which a node that restarts must not lose. Once a process is enough. */
  static void runInBackground() {
    if (!STARTED.getAndSet(true)) {
      ThreadFactory threads = new DefaultThreadFactory("warm-up", true);
      DONE.completeAsync(
              () -> run(Jit.hasOptimizer() ? BEATS : BEATS_PER_TAKEOVER + 2),
              task -> threads.newThread(task).start())
          .whenComplete(
              (alerts, bug) -> {
                if (bug != null) {
                  LOG.warn("The first takeover may be slow, as a rehearsal failed", bug);
                }
              });
    }
  }

  static boolean isDone() {
    return DONE.isDone();
  }

  /** Returns the number of alerts that were raised. */
  static long run(int beats) {
    WarmupCluster cluster = new WarmupCluster();
    for (int beat = 0; beat < beats; beat++) {
      if (beat % BEATS_PER_TAKEOVER == BEATS_PER_TAKEOVER - 1) {
        cluster.coordinator = cluster.newCoordinator();
      }
      if (cluster.alertLog.isFounded()) {
        cluster.saveMatches();
      }
      for (int poll = 0; poll < POLLS_PER_BEAT; poll++) {
        cluster.poll();
      }
    }
    return cluster.alertLog.records().nextOffset();
  }

  /** Each key gets a small and two large events, and every fourth gets them at all sites. */
  private void saveMatches() {
    int step = 1;
    for (Topology.Group group : topology.sites()) {
      List<Event> events = new ArrayList<>();
      for (int key = 0; key < KEYS_PER_BEAT; key += step) {
        for (int nth = 0; nth < 3; nth++) {
          events.add(event(group, nowMs + key, 3 - nth, nth == 0 ? 1 : 600 + key, 0.95));
        }
      }
      addNearMatches(group, events);
      Site site = site(group.members().get(0));
      Batch batch = new Batch(script.streams().get(0), null, 0, events);
      site.apply(index++, site.entryFor(List.of(BatchCodec.encode(batch)), nowMs));
      step = 4;
    }
  }

  /**
   * These keys creep up on the threshold over many beats and at all sites, between harmless events.
   * Ruling them out is most of the work in a storm.
   */
  private void addNearMatches(Topology.Group site, List<Event> events) {
    for (int key = 0; key < NEAR_MATCHES; key++) {
      long number = nowMs / (10L * topology.beatMs()) * NEAR_MATCHES + key;
      if (random.nextInt(2 * SITES.size()) == 0) {
        events.add(event(site, number, 0, random.nextInt(300, 900), random.nextDouble(0.4, 0.9)));
      } else if (random.nextInt(SITES.size()) == 0) {
        events.add(event(site, number, 0, random.nextInt(300), random.nextInt(1, 30) / 1e4));
      }
    }
  }

  private Event event(Topology.Group site, long key, long ageMs, int amount, double chance) {
    return new Event(
        nowMs - ageMs,
        site.name(),
        List.of(new Value.Text("+" + key), new Value.Int(amount), new Value.Chance(chance)));
  }

  private Site site(String member) {
    return Objects.requireNonNull(sites.get(member));
  }

  private void poll() {
    nowMs += topology.beatMs() / POLLS_PER_BEAT;
    sites.values().forEach(site -> site.poll(nowMs));
    coordinator.liveness().poll(true, nowMs, nowMs);
    coordinator.poll(nowMs);
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
  }

  private CompletableFuture<?> append(String member, byte[] entry) {
    return completedFuture(tasks.add(() -> site(member).apply(index++, entry)));
  }

  private CompletableFuture<?> appendToAlertLog(byte[] entry) {
    execute(
        () -> {
          alertLog.apply(alertLog.appliedIndex() + 1, entry);
          proposer.onApplied(entry);
        });
    return completedFuture(true);
  }

  @Override
  public void execute(Runnable turn) {
    tasks.add(turn);
  }

  @Override
  public void executeCostly(int level, String rule, CostlyTask task) {
    tasks.add(task::run);
    tasks.add(task::finish);
  }

  /** One node's links. Messages are encoded and decoded, since that is much of their cost. */
  private final class Links implements Network {
    private final String from;
    private final LinkEncoder encoder = new LinkEncoder(topology.beatMs());
    private final LinkDecoder decoder = new LinkDecoder(topology.beatMs());

    Links(String from) {
      this.from = from;
    }

    @Override
    public void send(String to, Message message) {
      Message decoded = decoder.decode(encoder.encode(message));
      tasks.add(() -> deliver(to, decoded));
    }

    private void deliver(String to, Message message) {
      if (sites.containsKey(to)) {
        site(to).receive(from, message);
      } else if (LivenessTracker.handles(message)) {
        coordinator.liveness().receive(from, message, nowMs);
      } else {
        coordinator.receive(from, message, nowMs);
      }
    }

    @Override
    public boolean isCongested(String to) {
      return false;
    }
  }
}
