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
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.catalog.LaneSpec;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Request;
import dev.insitu.protocol.message.Statement;
import dev.insitu.rules.Script;
import dev.insitu.rules.Value;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One key has more hits than one evaluation may raise, and its site sends no exhibits of them. */
class AlertBacklogTest implements Workers {
  private static final long NOW_MS = 60_000;
  private static final int HITS = 1_000;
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
  private static final Lane LANE =
      new Lane(LaneSpec.of(0, Plan.ADAPTIVE, SCRIPT.rules()), SCRIPT.streams());
  private static final LaneRule RULE = LANE.members().get(0);

  private final ArrayDeque<Runnable> turns = new ArrayDeque<>();
  private final List<Request.Pull> pulls = new ArrayList<>();
  private final Shard shard =
      new Shard(
          0,
          new ShardEnvironment(
              SITES,
              new AlertLogStateMachine(TOPOLOGY, new InMemoryStore()),
              new AlertProposer(entry -> new CompletableFuture<>()),
              this,
              new MemoryBudget(Long.MAX_VALUE),
              output -> {
                if (output instanceof ShardOutput.ToSite to
                    && to.request() instanceof Request.Pull pull) {
                  pulls.add(pull);
                }
              }));

  @Test
  void thePartsOfItsEvaluationDoNotEachWaitForAPullOfEvidence() {
    List<Statement.OfKey> calls =
        IntStream.rangeClosed(1, HITS)
            .<Statement.OfKey>mapToObj(
                call ->
                    new Statement.Push(
                        0, "+1", call, 1, Statement.Push.NO_SEQ, List.of(new Value.Text("+1"))))
            .toList();
    shard.acquire(
        new Command.Checkpoint(Shards.only(0), 0, Map.of(), List.of()),
        batch(ShardBatch.Kind.NEWS, calls));
    takeTurns();
    assertThat(pulls).hasSize(1);

    Request.Pull pull = pulls.remove(0);
    Statement.OfKey answer =
        new Statement.Limit(0, "+1", RULE.id(), pull.fromMs(), pull.untilMs(), WeightLevel.NONE);
    shard.deliver(batch(ShardBatch.Kind.ANSWERS, List.of(answer)), NOW_MS);
    takeTurns();
    assertThat(pulls).isEmpty();
  }

  private void takeTurns() {
    while (!turns.isEmpty()) {
      turns.remove().run();
    }
  }

  private static ShardBatch batch(ShardBatch.Kind kind, List<Statement.OfKey> statements) {
    long never = Time.MIN_TIME;
    List<SitePosition> positions =
        List.of(
            new SitePosition(
                true, TOPOLOGY.beatOf(NOW_MS), Shards.NONE, Shards.NONE, never, never, never));
    Allowances allowances =
        new Allowances(SITES, TOPOLOGY.roster()).with(LANE, RULE, SITE, Steps.NONE);
    return new ShardBatch(
        List.of(new ShardBatch.Statements(SITE, kind, false, 0, statements)),
        IntList.of(),
        new ShardBatch.Sites(positions, List.of(), Shards.NONE),
        List.of(EvaluationContext.of(NOW_MS, TOPOLOGY, LANE, SITES.all(), allowances, positions)),
        false);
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
