package dev.insitu.coordinator.shard;

import static org.assertj.core.api.Assertions.assertThat;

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
import dev.insitu.coordinator.work.Workers;
import dev.insitu.protocol.bounds.Steps;
import dev.insitu.protocol.catalog.Lane;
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
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** One shard, whose background work and appends end only when the test says so. */
final class ScriptedShard implements Workers {
  private static final Topology TOPOLOGY =
      new Topology(
          List.of(new Topology.Group("s0", List.of("s0a"))), List.of(), Topology.DEFAULT_BEAT_MS);
  private static final SiteIds SITES = new SiteIds(TOPOLOGY);
  private static final SiteId SITE = SITES.all().get(0);

  private record Append(byte[] entry, CompletableFuture<Void> result) {}

  private final ArrayDeque<Runnable> turns = new ArrayDeque<>();
  private final ArrayDeque<CostlyTask> background = new ArrayDeque<>();
  private final ArrayDeque<Append> appends = new ArrayDeque<>();
  private final AlertLogStateMachine log = new AlertLogStateMachine(TOPOLOGY, new InMemoryStore());
  private final AlertProposer proposer =
      new AlertProposer(
          entry -> {
            appends.add(new Append(entry, new CompletableFuture<>()));
            return appends.getLast().result();
          });
  private final Shard shard =
      new Shard(
          Shards.of("+1"),
          new ShardEnvironment(
              SITES, log, proposer, this, new MemoryBudget(Long.MAX_VALUE), output -> {}));
  private final Lane lane;
  private long nowMs = 60_000;
  int costlyTasks;

  ScriptedShard(Script script) {
    lane = new Lane(LaneSpec.of(0, Plan.ADAPTIVE, script.rules()), script.streams());
    List<String> rules = List.of(script.rules().get(0).text());
    Command found =
        new Command.Found("c0", 1, Plan.ADAPTIVE, script.streams(), rules, 1, FeatureLevel.NEWEST);
    apply(CommandCodec.encode(List.of(found)));
  }

  /** Takes the shard over from a checkpoint, with what its one site says of the key "+1". */
  void acquire(long checkpointBeat, ShardBatch.Kind kind, List<Statement.OfKey> statements) {
    shard.acquire(
        new Command.Checkpoint(Shards.only(Shards.of("+1")), checkpointBeat, Map.of(), List.of()),
        batch(kind, statements));
  }

  boolean lacksAlert(int endMs) {
    long quietMs = lane.members().get(0).rule().quietMs();
    Long nearMs =
        log.alertedEnds(lane.members().get(0).rule().name(), "+1").higher(endMs - quietMs);
    return nearMs == null || nearMs - endMs >= quietMs;
  }

  void pass(long spanMs) {
    nowMs += spanMs;
    shard.deliver(batch(ShardBatch.Kind.NEWS, List.of()), nowMs);
    takeTurns();
    proposer.flush();
  }

  void finishCostlyTask() {
    CostlyTask task = background.poll();
    if (task != null) {
      task.run();
      task.finish();
      takeTurns();
    }
  }

  void endAppend(boolean isLost) {
    Append append = appends.poll();
    if (append != null && isLost) {
      append.result().completeExceptionally(new IllegalStateException("no leader"));
    } else if (append != null) {
      apply(append.entry());
      proposer.onApplied(append.entry());
    }
  }

  private void apply(byte[] entry) {
    assertThat(log.apply(log.appliedIndex() + 1, entry)).isEmpty();
  }

  private void takeTurns() {
    while (!turns.isEmpty()) {
      turns.remove().run();
    }
  }

  private ShardBatch batch(ShardBatch.Kind kind, List<Statement.OfKey> statements) {
    long never = Time.MIN_TIME;
    List<SitePosition> positions =
        List.of(
            new SitePosition(
                true, TOPOLOGY.beatOf(nowMs), Shards.NONE, Shards.NONE, never, never, never));
    Allowances allowances =
        new Allowances(SITES, TOPOLOGY.roster())
            .with(lane, lane.members().get(0), SITE, Steps.NONE);
    return new ShardBatch(
        List.of(new ShardBatch.Statements(SITE, kind, false, 0, statements)),
        IntList.of(),
        new ShardBatch.Sites(positions, List.of(), Shards.NONE),
        List.of(EvaluationContext.of(nowMs, TOPOLOGY, lane, SITES.all(), allowances, positions)),
        true);
  }

  @Override
  public void execute(Runnable turn) {
    turns.add(turn);
  }

  @Override
  public void executeCostly(int level, String rule, CostlyTask task) {
    costlyTasks++;
    background.add(task);
  }
}
