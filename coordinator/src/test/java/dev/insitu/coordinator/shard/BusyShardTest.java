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
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.PendingPage;
import dev.insitu.protocol.message.PendingWindow;
import dev.insitu.protocol.message.Statement;
import dev.insitu.rules.Script;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Keys become due faster than the shard gets turns to evaluate them. */
class BusyShardTest implements Workers {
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
  private final Shard shard =
      new Shard(
          0,
          new ShardEnvironment(
              SITES,
              new AlertLogStateMachine(TOPOLOGY, new InMemoryStore()),
              new AlertProposer(entry -> new CompletableFuture<>()),
              this,
              new MemoryBudget(Long.MAX_VALUE),
              output -> {}));

  @Test
  void aPageIsAnsweredAllTheSameAndListsThoseKeysAsEvaluating() {
    shard.acquire(new Command.Checkpoint(Shards.only(0), 0, Map.of(), List.of()), batch(START_MS));
    CompletableFuture<List<PendingWindow>> page =
        shard.pending("", PendingWindow.Cursor.START, 10).thenApply(PendingPage::windows);
    for (long nowMs = START_MS + 500; nowMs <= START_MS + 1_500; nowMs += 500) {
      shard.deliver(batch(nowMs), nowMs);
      turns.remove().run();
    }

    assertThat(page).isCompleted();
    assertThat(page.join()).hasSize(10).allMatch(PendingWindow::evaluating);
  }

  @Test
  void aLaterPageDoesNotWaitAsLongAgainAndLacksNoneOfThoseKeys() {
    shard.acquire(new Command.Checkpoint(Shards.only(0), 0, Map.of(), List.of()), batch(START_MS));
    PendingWindow.Cursor after = new PendingWindow.Cursor("any", "60250/1989", Time.MAX_TIME);
    CompletableFuture<List<PendingWindow>> page =
        shard.pending("", after, 10).thenApply(PendingPage::windows);
    shard.deliver(batch(START_MS + 250), START_MS + 250);
    turns.remove().run();

    assertThat(page).isCompleted();
    assertThat(page.join())
        .extracting(PendingWindow::key)
        .startsWith("60250/199", "60250/1990", "60250/1991");
  }

  private static ShardBatch batch(long nowMs) {
    long never = Time.MIN_TIME;
    List<SitePosition> positions =
        List.of(
            new SitePosition(
                true, TOPOLOGY.beatOf(nowMs), Shards.NONE, Shards.NONE, never, never, never));
    Allowances allowances =
        new Allowances(SITES, TOPOLOGY.roster())
            .with(LANE, LANE.members().get(0), SITE, Steps.NONE);
    List<Statement.OfKey> statements =
        IntStream.range(0, 2_000)
            .<Statement.OfKey>mapToObj(
                key -> new Statement.Lift(0, nowMs + "/" + key, 0, nowMs - 500, nowMs))
            .toList();
    return new ShardBatch(
        List.of(new ShardBatch.Statements(SITE, ShardBatch.Kind.NEWS, false, 0, statements)),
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
