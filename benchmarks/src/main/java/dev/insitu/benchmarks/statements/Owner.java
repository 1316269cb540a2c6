package dev.insitu.benchmarks.statements;

import dev.insitu.alertlog.AlertLogStateMachine;
import dev.insitu.alertlog.store.KeyValueStore;
import dev.insitu.casework.Casework;
import dev.insitu.coordinator.evaluation.Allowances;
import dev.insitu.coordinator.evaluation.EvaluationContext;
import dev.insitu.coordinator.evaluation.Previews;
import dev.insitu.coordinator.evaluation.SitePosition;
import dev.insitu.coordinator.publish.AlertProposer;
import dev.insitu.coordinator.shard.Shard;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.coordinator.state.SiteIds;
import dev.insitu.coordinator.work.MemoryBudget;
import dev.insitu.coordinator.work.ShardBatch;
import dev.insitu.coordinator.work.ShardEnvironment;
import dev.insitu.coordinator.work.ShardOutput;
import dev.insitu.coordinator.work.ShardStats;
import dev.insitu.coordinator.work.Workers;
import dev.insitu.protocol.bounds.Steps;
import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.catalog.LaneCompiler;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Request;
import dev.insitu.protocol.message.Statement;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Script;
import it.unimi.dsi.fastutil.ints.IntList;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A coordinator's shards and its alert log, on the calling thread. It has so few shards that each
 * gets as many statements in a beat as at 30 million phones. The log commits at once, and requests
 * to the sites go nowhere, since their answers are part of the workload.
 */
final class Owner implements Workers {
  private static final int PHONES_PER_SHARD = 30_000_000 / Shards.COUNT;
  private static final long ANSWERED_WITHIN_MS = 1_000;
  private static final long REPEATED_WITHIN_MS = 60_000;

  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final Topology topology;
  private final SiteIds sites;
  private final Queue<Runnable> turns = new ArrayDeque<>();
  private final Queue<byte[]> entries = new ArrayDeque<>();
  private final AlertLogStateMachine log;
  private final AlertProposer proposer = new AlertProposer(this::append);
  private final int shardCount;
  private final List<Shard> shards;
  private final List<Lane> lanes;
  private final Steps leastAllowance;
  private final Map<Integer, Allowances> allowances = new HashMap<>();

  private List<List<ShardBatch.Statements>> gathered;
  private List<SiteId> unheard = List.of();
  private long lostMs = Time.MIN_TIME;
  private long beat;
  private long logBytes;
  private IntPredicate isSlow = seat -> false;
  private int slowBeats;
  private Consumer<byte[]> onEntry = entry -> {};
  private long logNanos;
  private long proposerNanos;

  /** When each site was last asked about a key. */
  private final Map<List<Object>, Long> pulledMs = new HashMap<>();

  private long nowMs;

  /** No site has a lower allowance than the given one. */
  Owner(Script script, KeyValueStore store, int siteCount, int phones, Steps leastAllowance) {
    topology =
        new Topology(
            IntStream.range(0, siteCount)
                .mapToObj(seat -> new Topology.Group("s" + seat, List.of("s" + seat + "/a")))
                .toList(),
            List.of(),
            Topology.DEFAULT_BEAT_MS);
    sites = new SiteIds(topology);
    shardCount = Math.min(Shards.COUNT, Math.max(1, Math.round((float) phones / PHONES_PER_SHARD)));
    gathered = perShard();
    this.leastAllowance = leastAllowance;
    log = Casework.openLog(topology, store);
    List<String> rules = script.rules().stream().map(Rule::text).toList();
    log.apply(
        0,
        CommandCodec.encode(
            List.of(
                new Command.Found(
                    "c0", 1, Plan.ADAPTIVE, script.streams(), rules, 0, FeatureLevel.NEWEST, true),
                new Command.ListSites(topology.siteList(), 0))));
    lanes = List.copyOf(new TreeMap<>(new LaneCompiler().compile(log.catalog())).values());
    for (Lane lane : lanes) {
      allowances.put(lane.id(), new Allowances(sites, topology.roster()));
      for (LaneRule rule : lane.members()) {
        sites
            .all()
            .forEach(
                site -> allow(site, new Statement.Allowance(lane.id(), rule.id(), Steps.NONE)));
      }
    }
    ShardEnvironment environment =
        new ShardEnvironment(
            sites, log, proposer, this, new MemoryBudget(Long.MAX_VALUE / 4), this::onOutput);
    shards = IntStream.range(0, shardCount).mapToObj(id -> new Shard(id, environment)).toList();
    ShardBatch first = batches(0).get(0);
    for (int id = 0; id < shardCount; id++) {
      shards
          .get(id)
          .acquire(new Command.Checkpoint(Shards.only(id), 0, Map.of(), List.of()), first);
    }
  }

  void take(int seat, boolean answers, List<Statement> statements) {
    SiteId site = sites.all().get(seat);
    ShardBatch.Kind kind = answers ? ShardBatch.Kind.ANSWERS : ShardBatch.Kind.NEWS;
    long begun = Shards.NONE;
    for (Statement statement : statements) {
      if (statement instanceof Statement.Allowance allowance) {
        allow(site, allowance);
      } else if (statement instanceof Statement.OfKey ofKey) {
        int shard = Shards.of(ofKey.key()) % shardCount;
        List<ShardBatch.Statements> own = gathered.get(shard);
        if (!Shards.contains(begun, shard)) {
          begun |= Shards.only(shard);
          own.add(new ShardBatch.Statements(site, kind, false, beat, new ArrayList<>()));
        }
        own.get(own.size() - 1).list().add(ofKey);
      }
    }
  }

  /** From now on the site is unheard, and counts as one that has never restated its keys. */
  void lose(int seat, long nowMs) {
    unheard = List.of(sites.all().get(seat));
    lostMs = nowMs;
  }

  /** From now on these sites are slow, and close each beat so much later than the others. */
  void slow(IntPredicate seats, int beats) {
    isSlow = seats;
    slowBeats = beats;
  }

  void onEntry(Consumer<byte[]> listener) {
    onEntry = listener;
  }

  /** Hands the shards what has been taken, and does all the work that follows. */
  void work(long nowMs, boolean ticks) {
    this.nowMs = nowMs;
    List<ShardBatch> batches = batches(nowMs);
    for (int id = 0; id < shardCount; id++) {
      shards.get(id).deliver(batches.get(id), nowMs);
      if (ticks) {
        shards.get(id).tick();
      }
    }
    if (nowMs % REPEATED_WITHIN_MS == 0) {
      pulledMs.values().removeIf(askedMs -> nowMs - askedMs > REPEATED_WITHIN_MS);
    }
    while (!turns.isEmpty() || !entries.isEmpty()) {
      for (int left = turns.size(); left > 0; left--) {
        turns.remove().run();
      }
      long startNanos = THREADS.getCurrentThreadCpuTime();
      applyEntries();
      long appliedNanos = THREADS.getCurrentThreadCpuTime();
      proposer.flush();
      logNanos += appliedNanos - startNanos;
      proposerNanos += THREADS.getCurrentThreadCpuTime() - appliedNanos;
    }
  }

  private void applyEntries() {
    for (byte[] entry; (entry = entries.poll()) != null; ) {
      log.apply(log.appliedIndex() + 1, entry);
      proposer.onApplied(entry);
      log.records().writeNextColumns();
    }
  }

  /** The processor time of what a node does on the thread that applies its log. */
  long logNanos() {
    return logNanos;
  }

  /** That of making the entries, which a node does on its control thread. */
  long proposerNanos() {
    return proposerNanos;
  }

  long records() {
    return log.records().nextOffset();
  }

  long logBytes() {
    return logBytes;
  }

  /** The coordinator's own estimate, by which it refuses sources. */
  long heldBytes() {
    return shards.stream().map(Shard::stats).mapToLong(ShardStats::totalHeldBytes).sum();
  }

  /**
   * Statements meet in other batches than when they were recorded, which calls for a few pulls that
   * were never made. When such a pull is repeated, the site turns out to hold nothing more.
   */
  private void onOutput(ShardOutput output) {
    if (output instanceof ShardOutput.ToSite to && to.request() instanceof Request.Pull pull) {
      Long lastMs = pulledMs.put(List.of(to.site(), pull.key()), nowMs);
      if (lastMs != null
          && nowMs - lastMs < REPEATED_WITHIN_MS
          && nowMs - lastMs > ANSWERED_WITHIN_MS) {
        Statement limit =
            new Statement.Limit(
                pull.lane(), pull.key(), pull.rule(), pull.fromMs(), pull.untilMs(), pull.level());
        take(to.site().seat(), true, List.of(limit));
      }
    }
  }

  private void allow(SiteId site, Statement.Allowance allowance) {
    Lane lane = lanes.get(allowance.lane());
    allowances.compute(
        lane.id(),
        (id, before) ->
            before.with(
                lane, lane.member(allowance.rule()), site, allowance.level().max(leastAllowance)));
  }

  private List<ShardBatch> batches(long nowMs) {
    long closedBeat = topology.beatOf(nowMs) - 1;
    boolean moved = closedBeat != beat;
    beat = closedBeat;
    SitePosition heard =
        new SitePosition(
            true, beat, Shards.NONE, Shards.NONE, Time.MIN_TIME, Time.MIN_TIME, Time.MIN_TIME);
    SitePosition lost =
        new SitePosition(
            false,
            topology.beatOf(lostMs) - 1,
            Shards.NONE,
            Shards.ALL,
            lostMs,
            Time.MIN_TIME,
            Time.MIN_TIME);
    SitePosition slow =
        new SitePosition(
            true,
            beat - slowBeats,
            Shards.NONE,
            Shards.NONE,
            Time.MIN_TIME,
            Time.MIN_TIME,
            Time.MIN_TIME,
            Previews.NONE,
            true,
            false);
    List<SitePosition> positions =
        sites.all().stream()
            .map(site -> unheard.contains(site) ? lost : isSlow.test(site.seat()) ? slow : heard)
            .toList();
    ShardBatch.Sites known = new ShardBatch.Sites(positions, unheard, Shards.NONE);
    List<EvaluationContext> contexts =
        lanes.stream()
            .map(
                lane ->
                    EvaluationContext.of(
                        nowMs, topology, lane, sites.all(), allowances.get(lane.id()), positions))
            .toList();
    List<List<ShardBatch.Statements>> taken = gathered;
    gathered = perShard();
    return taken.stream()
        .map(own -> new ShardBatch(own, IntList.of(), known, contexts, moved))
        .toList();
  }

  private List<List<ShardBatch.Statements>> perShard() {
    return Stream.<List<ShardBatch.Statements>>generate(ArrayList::new).limit(shardCount).toList();
  }

  private CompletableFuture<?> append(byte[] entry) {
    logBytes += entry.length;
    entries.add(entry);
    onEntry.accept(entry);
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public void execute(Runnable turn) {
    turns.add(turn);
  }

  @Override
  public void executeCostly(int level, String rule, CostlyTask task) {
    turns.add(
        () -> {
          task.run();
          task.finish();
        });
  }
}
