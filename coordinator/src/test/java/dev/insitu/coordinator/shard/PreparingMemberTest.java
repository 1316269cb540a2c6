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
import dev.insitu.coordinator.work.ShardStats;
import dev.insitu.coordinator.work.Workers;
import dev.insitu.protocol.bounds.Steps;
import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.catalog.LaneSpec;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.clock.Time;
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
import org.junit.jupiter.api.Test;

/** A preparing rule has its watermark and knows two hits, so only its activation is lacking. */
class PreparingMemberTest implements Workers {
  private static final long NOW_MS = 60_000;
  private static final Script SCRIPT =
      Script.parse(
          """
          CREATE STREAM calls (caller TEXT);
          CREATE RULE any ON calls PARTITION BY caller WITHIN 10 MILLISECONDS HAVING COUNT(*) >= 1;""");
  private static final Topology TOPOLOGY =
      new Topology(
          List.of(new Topology.Group("s0", List.of("s0a"))), List.of(), Topology.DEFAULT_BEAT_MS);
  private static final SiteIds SITES = new SiteIds(TOPOLOGY);
  private static final SiteId SITE = SITES.all().get(0);
  private static final LaneSpec.Member PREPARING =
      new LaneSpec.Member(0, SCRIPT.rules().get(0).text(), 1, 0, 0, Time.MAX_TIME, true);

  private final ArrayDeque<Runnable> turns = new ArrayDeque<>();
  private final List<Command> proposed = new ArrayList<>();
  private final AlertProposer proposer =
      new AlertProposer(
          entry -> {
            proposed.addAll(CommandCodec.decode(entry));
            proposed.removeIf(Command.Block.class::isInstance);
            return new CompletableFuture<>();
          });
  private final Shard shard =
      new Shard(
          0,
          new ShardEnvironment(
              SITES,
              new AlertLogStateMachine(TOPOLOGY, new InMemoryStore()),
              proposer,
              this,
              new MemoryBudget(Long.MAX_VALUE),
              output -> {}));

  @Test
  void itsHitsWaitAtNoCostAndOnlyThoseInItsFinalSpanAreAlerted() {
    Lane preparing = laneOf(PREPARING);
    shard.acquire(
        new Command.Checkpoint(Shards.only(0), 0, Map.of(), List.of()),
        batch(preparing, NOW_MS, List.of(call(1_000), call(2_000))));
    Map<String, Long> work = takeTurns().workByRule();

    shard.deliver(batch(preparing, NOW_MS + 500, List.of()), NOW_MS + 500);
    assertThat(takeTurns().workByRule()).isEqualTo(work).isNotEmpty();
    assertThat(proposed).isEmpty();

    shard.deliver(
        batch(laneOf(PREPARING.liveFrom(1_500)), NOW_MS + 1_000, List.of()), NOW_MS + 1_000);
    takeTurns();
    assertThat(proposed).map(alert -> ((Command.Alert) alert).endMs()).containsExactly(2_000L);
  }

  private ShardStats takeTurns() {
    for (int round = 0; round < 2; round++) {
      shard.tick();
      while (!turns.isEmpty()) {
        turns.remove().run();
      }
    }
    proposer.flush();
    return shard.stats();
  }

  private static Statement.OfKey call(long timeMs) {
    return new Statement.Push(0, "+1", timeMs, 5, timeMs, List.of(new Value.Text("+1")));
  }

  private static Lane laneOf(LaneSpec.Member member) {
    return new Lane(new LaneSpec(0, Plan.ADAPTIVE, List.of(member)), SCRIPT.streams());
  }

  private static ShardBatch batch(Lane lane, long nowMs, List<Statement.OfKey> statements) {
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
    task.run();
    task.finish();
  }
}
