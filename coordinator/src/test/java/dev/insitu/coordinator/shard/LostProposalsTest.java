package dev.insitu.coordinator.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.coordinator.evaluation.Allowances;
import dev.insitu.coordinator.evaluation.EvaluationContext;
import dev.insitu.coordinator.evaluation.SitePosition;
import dev.insitu.coordinator.log.AlertLogStateMachine;
import dev.insitu.coordinator.log.AlertProposer;
import dev.insitu.coordinator.log.InMemoryStore;
import dev.insitu.coordinator.memory.MemoryBudget;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.coordinator.state.SiteIds;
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
import dev.insitu.rules.Value;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Every hit of a costly key gets its alert, whichever entries fail to reach the alert log. */
class LostProposalsTest {
  private static final int CALLS = 400;
  private static final int WINDOW = 100;
  private static final Topology TOPOLOGY =
      new Topology(
          List.of(new Topology.Group("s0", List.of("s0a"))), List.of(), Topology.DEFAULT_BEAT_MS);
  private static final SiteIds SITES = new SiteIds(TOPOLOGY);
  private static final SiteId SITE = SITES.all().get(0);

  /** With a call in each millisecond, every full window is a hit. */
  private static final String RULES =
      """
      CREATE STREAM calls (caller TEXT, premium UNCERTAIN BOOLEAN, seconds INT);
      CREATE RULE busy ON calls PARTITION BY caller WITHIN 100 MILLISECONDS
      WHERE premium HAVING SUM(seconds) > 20000 WITH PROBABILITY >= 0.6 %s;""";

  @ParameterizedTest
  @CsvSource({"'', 4", "QUIET 2 MILLISECONDS, 4", "SETTLE 1 SECOND, 1"})
  void anAlertStandsForEveryHit(String clause, int seeds) {
    for (int seed = 0; seed < seeds; seed++) {
      Owner owner = new Owner(Script.parse(RULES.formatted(clause)));
      SplittableRandom random = new SplittableRandom(seed);
      for (int step = 0; step < 2_000; step++) {
        switch (random.nextInt(3)) {
          case 0 -> owner.pass(random.nextBoolean() ? 100 : 2_500);
          case 1 -> owner.finishCostlyTask();
          default -> owner.endAppend(step < 100 && random.nextInt(3) == 0);
        }
      }

      assertThat(owner.costlyTasks).isPositive();
      assertThat(IntStream.rangeClosed(WINDOW, CALLS).filter(owner::lacksAlert))
          .as("seed %d", seed)
          .isEmpty();
    }
  }

  /** One shard, whose background work and appends end only when the test says so. */
  private static final class Owner implements Workers {
    private record Append(byte[] entry, CompletableFuture<Void> result) {}

    private final ArrayDeque<Runnable> turns = new ArrayDeque<>();
    private final ArrayDeque<CostlyTask> background = new ArrayDeque<>();
    private final ArrayDeque<Append> appends = new ArrayDeque<>();
    private final AlertLogStateMachine log =
        new AlertLogStateMachine(TOPOLOGY, new InMemoryStore());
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
    private int costlyTasks;

    Owner(Script script) {
      lane = new Lane(LaneSpec.of(0, Plan.ADAPTIVE, script.rules()), script.streams());
      List<String> rules = List.of(script.rules().get(0).text());
      Command found =
          new Command.Found(
              "c0", 1, Plan.ADAPTIVE, script.streams(), rules, 1, FeatureLevel.NEWEST);
      apply(CommandCodec.encode(List.of(found)));
      shard.acquire(
          new Command.Checkpoint(Shards.only(Shards.of("+1")), 0, Map.of(), List.of()),
          batch(IntStream.rangeClosed(1, CALLS).mapToObj(Owner::call).toList()));
    }

    private static Statement.OfKey call(int timeMs) {
      List<Value> values =
          List.of(
              new Value.Text("+1"), new Value.Chance(0.5), new Value.Int(460 + timeMs * 37 % 61));
      return new Statement.Push(0, "+1", timeMs, 1, timeMs, values);
    }

    boolean lacksAlert(int endMs) {
      long quietMs = lane.members().get(0).rule().quietMs();
      Long nearMs = log.alertedEnds("busy", "+1").higher(endMs - quietMs);
      return nearMs == null || nearMs - endMs >= quietMs;
    }

    void pass(long spanMs) {
      nowMs += spanMs;
      shard.deliver(batch(List.of()), nowMs);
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

    private ShardBatch batch(List<Statement.OfKey> statements) {
      long never = Time.MIN_TIME;
      List<SitePosition> positions =
          List.of(
              new SitePosition(
                  true, TOPOLOGY.beatOf(nowMs), Shards.NONE, Shards.NONE, never, never, never));
      Allowances allowances =
          new Allowances(SITES, TOPOLOGY.roster())
              .with(lane, lane.members().get(0), SITE, Steps.NONE);
      return new ShardBatch(
          List.of(new ShardBatch.Statements(SITE, ShardBatch.Kind.NEWS, false, 0, statements)),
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
}
