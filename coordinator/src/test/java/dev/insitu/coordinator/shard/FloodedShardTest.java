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
import dev.insitu.coordinator.work.ShardOutput;
import dev.insitu.coordinator.work.Workers;
import dev.insitu.protocol.bounds.Steps;
import dev.insitu.protocol.bounds.WeightLevel;
import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.catalog.LaneSpec;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Statement;
import dev.insitu.rules.Script;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A long report has brought thousands of keys, each of which takes a pull. */
class FloodedShardTest implements Workers {
  private static final long START_MS = 60_000;
  private static final Script SCRIPT =
      Script.parse(
          """
          CREATE STREAM calls (caller TEXT);
          CREATE RULE any ON calls PARTITION BY caller WITHIN 1 MINUTE HAVING COUNT(*) >= 5;""");
  private static final Topology TOPOLOGY =
      new Topology(
          List.of(new Topology.Group("s0", List.of("s0a"))), List.of(), Topology.DEFAULT_BEAT_MS);
  private static final SiteIds SITES = new SiteIds(TOPOLOGY);
  private static final SiteId SITE = SITES.all().get(0);
  private static final LaneSpec.Member RULE =
      new LaneSpec.Member(0, SCRIPT.rules().get(0).text(), 1, 0, 0, Time.MAX_TIME, false);
  private static final Lane LANE =
      new Lane(new LaneSpec(0, Plan.ADAPTIVE, List.of(RULE)), SCRIPT.streams());

  private final ArrayDeque<Runnable> turns = new ArrayDeque<>();
  private final List<ShardOutput> outputs = new ArrayList<>();
  private final Shard shard =
      new Shard(
          0,
          new ShardEnvironment(
              SITES,
              new AlertLogStateMachine(TOPOLOGY, new InMemoryStore()),
              new AlertProposer(entry -> new CompletableFuture<>()),
              this,
              new MemoryBudget(Long.MAX_VALUE),
              outputs::add));
  private long nowMs = START_MS;

  @BeforeEach
  void flood() {
    shard.acquire(
        new Command.Checkpoint(Shards.only(0), 0, Map.of(), List.of()),
        batch(START_MS, true, key -> new Statement.Lift(0, key, 0, START_MS - 500, START_MS)));
    turns.remove().run();
  }

  @Test
  void aTurnThatComesLateIsNoLongerForThat() {
    long usual = pullsInTurnAfter(1);

    assertThat(usual).isPositive();
    assertThat(pullsInTurnAfter(8)).isLessThan(2 * usual);
  }

  @Test
  void answersInShortReportsDoNotPutTheFloodAheadOfOtherKeys() {
    shard.deliver(
        batch(START_MS, false, key -> new Statement.Limit(0, key, 0, 0, 0, WeightLevel.UNLIMITED)),
        START_MS);
    turns.remove().run();

    assertThat(turns).isNotEmpty();
    assertThat(shard.waitingSinceMs()).isEqualTo(Time.MAX_TIME);
  }

  private long pullsInTurnAfter(int seconds) {
    for (int second = 0; second < seconds; second++) {
      nowMs += 1_000;
      shard.deliver(batch(nowMs, List.of()), nowMs);
      shard.tick();
    }
    outputs.clear();
    turns.remove().run();
    return outputs.stream().filter(ShardOutput.ToSite.class::isInstance).count();
  }

  private static ShardBatch batch(
      long nowMs, boolean inBulk, Function<String, Statement.OfKey> ofEachKey) {
    List<Statement.OfKey> all =
        IntStream.range(0, 5_000).mapToObj(key -> ofEachKey.apply("key " + key)).toList();
    return batch(
        nowMs, List.of(new ShardBatch.Statements(SITE, ShardBatch.Kind.NEWS, inBulk, 0, all)));
  }

  private static ShardBatch batch(long nowMs, List<ShardBatch.Statements> statements) {
    long never = Time.MIN_TIME;
    List<SitePosition> positions =
        List.of(
            new SitePosition(
                true, TOPOLOGY.beatOf(nowMs), Shards.NONE, Shards.NONE, never, never, never));
    Allowances allowances =
        new Allowances(SITES, TOPOLOGY.roster())
            .with(LANE, LANE.members().get(0), SITE, Steps.NONE);
    return new ShardBatch(
        statements,
        IntList.of(),
        new ShardBatch.Sites(positions, List.of(), Shards.NONE),
        List.of(EvaluationContext.of(nowMs, TOPOLOGY, LANE, SITES.all(), allowances, positions)),
        true);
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
