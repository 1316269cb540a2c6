package dev.insitu.coordinator.shard;

import dev.insitu.alertlog.AlertLogStateMachine;
import dev.insitu.alertlog.store.InMemoryStore;
import dev.insitu.coordinator.evaluation.Allowances;
import dev.insitu.coordinator.evaluation.EvaluationContext;
import dev.insitu.coordinator.evaluation.SitePosition;
import dev.insitu.coordinator.publish.AlertProposer;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.coordinator.state.SiteIds;
import dev.insitu.coordinator.work.MemoryBudget;
import dev.insitu.coordinator.work.ShardBatch;
import dev.insitu.coordinator.work.ShardEnvironment;
import dev.insitu.coordinator.work.ShardOutput;
import dev.insitu.coordinator.work.Workers;
import dev.insitu.protocol.bounds.Steps;
import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.catalog.LaneSpec;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Statement;
import dev.insitu.rules.Script;
import dev.insitu.rules.Value;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One shard with many keys, whose first site pushes calls, and whose sites answer no request. */
final class LoadedShard implements Workers {
  final MemoryBudget memory;
  final AlertLogStateMachine log;
  final Shard shard;

  /** Whether the last site is cut off. */
  boolean isCut;

  /** How many turns the shard gets at a time. */
  int mostTurns = Integer.MAX_VALUE;

  /** What each site may hold of any key. */
  int allowance;

  /** The duration of each call that follows. */
  Value seconds = new Value.Int(100);

  /** Whether the heap has room for tables that are worked out in the background. */
  boolean hasRoom = true;

  final List<RuntimeException> failures = new ArrayList<>();

  /** The first instant of an event whose windows were owed a gap. */
  long owedGapMs = Time.MAX_TIME;

  private final ArrayDeque<Runnable> turns = new ArrayDeque<>();
  private final Topology topology;
  private final SiteIds sites;
  private final Lane lane;
  private final AlertProposer proposer = new AlertProposer(this::append);
  private Command.@Nullable Checkpoint checkpoint;
  private @Nullable Allowances allowances;
  private long nowMs = 60_000;
  private long seq;

  /** The function gives each rule's text after its key, by its number. */
  LoadedShard(MemoryBudget memory, int siteCount, int rules, IntFunction<String> body) {
    this.memory = memory;
    Script script =
        Script.parse(
            IntStream.range(0, rules)
                .mapToObj(
                    it ->
                        "CREATE RULE r%d ON calls PARTITION BY caller %s;"
                            .formatted(it, body.apply(it)))
                .collect(
                    Collectors.joining(
                        "",
                        "CREATE STREAM calls (caller TEXT, seconds INT, risky UNCERTAIN BOOLEAN);",
                        "")));
    topology =
        new Topology(
            IntStream.range(0, siteCount)
                .mapToObj(it -> new Topology.Group("s" + it, List.of("s" + it + "a")))
                .toList(),
            List.of(),
            Topology.DEFAULT_BEAT_MS);
    sites = new SiteIds(topology);
    lane = new Lane(LaneSpec.of(0, Plan.ADAPTIVE, script.rules()), script.streams());
    log = new AlertLogStateMachine(topology, new InMemoryStore());
    shard = new Shard(0, new ShardEnvironment(sites, log, proposer, this, memory, this::take));
    Command found =
        new Command.Found(
            "c0",
            1,
            Plan.ADAPTIVE,
            script.streams(),
            script.foundingTexts(),
            1,
            FeatureLevel.NEWEST);
    log.apply(0, CommandCodec.encode(List.of(found)));
  }

  /** So many phone numbers of the shard. */
  static List<String> keys(int count) {
    return IntStream.iterate(10_000_000, number -> number + 1)
        .mapToObj(number -> "+3859" + number)
        .filter(key -> Shards.of(key) == 0)
        .limit(count)
        .toList();
  }

  LoadedShard start() {
    shard.acquire(
        new Command.Checkpoint(Shards.only(0), topology.beatOf(nowMs), Map.of(), List.of()),
        batch(List.of()));
    passSeconds(1);
    return this;
  }

  /** Each key makes so many calls, in the beat that has just ended. */
  void call(List<String> keys, int calls) {
    List<Statement.OfKey> pushes = new ArrayList<>();
    for (String shared : keys) {
      // A coordinator gets each from its own message.
      String key = new StringBuilder(shared).toString();
      for (int call = calls; call > 0; call--) {
        List<Value> values = List.of(new Value.Text(key), seconds, new Value.Chance(0.9));
        pushes.add(new Statement.Push(0, key, nowMs - call, topology.beatOf(nowMs), seq++, values));
      }
    }
    long sinceBeat = topology.beatOf(nowMs) - 1;
    shard.deliver(
        batch(
            List.of(
                new ShardBatch.Statements(
                    sites.all().get(0), ShardBatch.Kind.NEWS, false, sinceBeat, pushes))),
        nowMs);
    passSeconds(1);
  }

  void passSeconds(int seconds) {
    for (int second = 0; second < seconds; second++) {
      nowMs += 1_000;
      shard.deliver(batch(List.of()), nowMs);
      takeTurns();
      shard.tick();
      takeTurns();
      proposer.flush();
    }
  }

  long nowBeat() {
    return topology.beatOf(nowMs);
  }

  Command.Checkpoint checkpoint() {
    shard.checkpoint(0, new Command.Checkpoint(Shards.only(0), nowBeat(), Map.of(), List.of()));
    takeTurns();
    return checkpoint;
  }

  void release() {
    shard.release();
    takeTurns();
  }

  private void take(ShardOutput output) {
    if (output instanceof ShardOutput.Checkpointed made) {
      checkpoint = made.part();
    } else if (output instanceof ShardOutput.Pending owed) {
      owedGapMs = Math.min(owedGapMs, owed.knownEventMs());
    }
  }

  private void takeTurns() {
    for (int left = mostTurns; left > 0 && !turns.isEmpty(); left--) {
      turns.remove().run();
    }
  }

  private CompletableFuture<byte[]> append(byte[] entry) {
    log.apply(log.appliedIndex() + 1, entry);
    proposer.onApplied(entry);
    return CompletableFuture.completedFuture(new byte[0]);
  }

  private ShardBatch batch(List<ShardBatch.Statements> statements) {
    long never = Time.MIN_TIME;
    int count = sites.all().size();
    List<SiteId> unheard = sites.all().subList(isCut ? count - 1 : count, count);
    List<SitePosition> positions = new ArrayList<>();
    for (SiteId site : sites.all()) {
      boolean heard = !unheard.contains(site);
      positions.add(
          new SitePosition(
              heard, heard ? nowBeat() : 0, Shards.NONE, Shards.NONE, never, never, never));
    }
    return new ShardBatch(
        statements,
        IntList.of(),
        new ShardBatch.Sites(positions, unheard, Shards.NONE),
        List.of(EvaluationContext.of(nowMs, topology, lane, sites.all(), allowances(), positions)),
        true);
  }

  private Allowances allowances() {
    if (allowances == null) {
      allowances = new Allowances(sites, topology.roster());
      Steps level = Steps.NONE.set(Time.MIN_TIME, Time.MAX_TIME, allowance);
      for (LaneRule rule : lane.members()) {
        sites.all().forEach(site -> allowances = allowances.with(lane, rule, site, level));
      }
    }
    return allowances;
  }

  @Override
  public boolean hasRoomFor(CostlyTask task, long bytes) {
    return hasRoom;
  }

  @Override
  public void onFailure(String rule, RuntimeException cause) {
    failures.add(cause);
  }

  @Override
  public void execute(Runnable turn) {
    turns.add(turn);
  }

  @Override
  public void executeCostly(int level, String rule, CostlyTask task) {
    task.run();
    task.finish();
  }
}
