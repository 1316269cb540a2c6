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
import dev.insitu.coordinator.work.OwedWork;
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
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.PendingPage;
import dev.insitu.protocol.message.PendingWindow;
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
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A replay has reopened more matches than the heap holds, and their rule shows as lagging. */
class PostponedBacklogTest implements Workers {
  private static final long START_MS = 60_000;
  private static final long BUDGET_BYTES = 1 << 20;
  private static final List<String> KEYS =
      IntStream.range(0, 2_000).mapToObj(number -> "+" + (10_000 + number)).toList();
  private static final Script SCRIPT =
      Script.parse(
          """
          CREATE STREAM calls (caller TEXT);
          CREATE RULE any ON calls PARTITION BY caller WITHIN 1 MINUTE HAVING COUNT(*) >= 1;""");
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
  private final ArrayDeque<Runnable> idleTurns = new ArrayDeque<>();
  private final List<String> alerted = new ArrayList<>();
  private final MemoryBudget memory = new MemoryBudget(BUDGET_BYTES);
  private final AlertLogStateMachine log = new AlertLogStateMachine(TOPOLOGY, new InMemoryStore());
  private final AlertProposer proposer = new AlertProposer(this::append);
  private final Shard shard =
      new Shard(0, new ShardEnvironment(SITES, log, proposer, this, memory, output -> {}));
  private long nowMs = START_MS;
  private long entries;

  @BeforeEach
  void replay() {
    List<String> rules = List.of(SCRIPT.rules().get(0).text());
    log.apply(
        entries++,
        CommandCodec.encode(
            List.of(new Command.Found("c0", 1, Plan.ADAPTIVE, SCRIPT.streams(), rules, 0))));
    log.apply(
        entries++, CommandCodec.encode(List.of(new Command.RuleProgress("any", 1, 0, 9_000, 0))));
    List<Statement.OfKey> calls = KEYS.stream().map(PostponedBacklogTest::call).toList();
    shard.acquire(
        new Command.Checkpoint(Shards.only(0), 0, Map.of(), List.of()),
        batch(List.of(new ShardBatch.Statements(SITE, ShardBatch.Kind.REPLAYED, true, 0, calls))));
    takeTurns(false);
    assertThat(alerted).hasSizeLessThan(KEYS.size() / 10);
  }

  @Test
  void itsKeysStayWithinTheHeapWhileNoWorkerIsIdle() {
    for (int second = 0; second < 5; second++) {
      passASecond(false);
    }
    assertThat(memory.use().totalBytes()).isLessThan(BUDGET_BYTES * 3 / 2);
    assertThat(shard.stats().openKeys())
        .isBetween((long) KEYS.size() - alerted.size(), (long) KEYS.size());

    for (int second = 0; second < 200 && alerted.size() < KEYS.size(); second++) {
      passASecond(true);
    }
    assertThat(alerted.stream().sorted().toList()).isEqualTo(KEYS);
  }

  /** A restored log replays from beat 0, which says nothing of when the keys fell behind. */
  @Test
  void theirLagIsNotCountedFromTheBeginningOfTime() {
    passASecond(false);
    passASecond(false);

    assertThat(OwedWork.ofAll(List.of(shard.stats())).get("any").lagMs())
        .isBetween(2_000L, 11_000L);
  }

  @Test
  void thoseThatAreParkedStayOnTheList() {
    for (int second = 0; second < 5; second++) {
      passASecond(false);
    }
    CompletableFuture<List<PendingWindow>> page = askForPage(KEYS.size());
    passASecond(false);
    passASecond(false);

    assertThat(page).isCompleted();
    List<String> known = new ArrayList<>(alerted);
    page.join().forEach(window -> known.add(window.key()));
    assertThat(known.stream().distinct().sorted().toList()).isEqualTo(KEYS);
  }

  @Test
  void aClientThatLeavesNoWorkerIdleDoesNotHoldUpTheAlerts() {
    for (int pages = 0; pages < KEYS.size() && alerted.size() < KEYS.size(); pages++) {
      askForPage(10);
      takeTurns(false);
      passASecond(false);
    }

    assertThat(alerted.stream().sorted().toList()).isEqualTo(KEYS);
  }

  @Test
  void choresThatLeaveNoWorkerIdleDoNotHoldUpTheAlerts() {
    alerted.clear();
    for (int second = 0; second < 20; second++) {
      passASecond(false);
    }

    assertThat(alerted).isNotEmpty();
  }

  private CompletableFuture<List<PendingWindow>> askForPage(int limit) {
    return shard.pending("", PendingWindow.Cursor.START, limit).thenApply(PendingPage::windows);
  }

  private void passASecond(boolean isAnyIdle) {
    nowMs += 1_000;
    shard.deliver(batch(List.of()), nowMs);
    shard.tick();
    takeTurns(isAnyIdle);
  }

  private void takeTurns(boolean isAnyIdle) {
    while (!turns.isEmpty() || isAnyIdle && !idleTurns.isEmpty()) {
      (turns.isEmpty() ? idleTurns : turns).remove().run();
    }
    proposer.flush();
  }

  private CompletableFuture<byte[]> append(byte[] entry) {
    for (Command command : CommandCodec.decode(entry)) {
      if (command instanceof Command.Alert alert) {
        alerted.add(alert.key());
      }
    }
    log.apply(entries++, entry);
    proposer.onApplied(entry);
    return CompletableFuture.completedFuture(new byte[0]);
  }

  private static Statement.OfKey call(String key) {
    return new Statement.Push(0, key, 30_000, 60, 30_000, List.of(new Value.Text(key)));
  }

  private ShardBatch batch(List<ShardBatch.Statements> statements) {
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
  public void executeDeferred(Runnable turn) {
    idleTurns.add(turn);
  }

  @Override
  public void executeCostly(int level, String rule, CostlyTask task) {
    task.run();
    task.finish();
  }
}
