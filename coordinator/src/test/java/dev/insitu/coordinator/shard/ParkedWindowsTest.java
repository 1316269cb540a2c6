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
import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.catalog.LaneSpec;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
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
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A rule that waits for all sites holds more windows than the heap has room for their keys. */
class ParkedWindowsTest implements Workers {
  private static final long BUDGET_BYTES = 1 << 20;
  private static final List<String> KEYS =
      IntStream.iterate(0, number -> number + 1)
          .mapToObj(number -> "+" + number)
          .filter(key -> Shards.of(key) == 0)
          .limit(2_000)
          .toList();
  private static final Script SCRIPT =
      Script.parse(
          """
          CREATE STREAM calls (caller TEXT);
          CREATE RULE any ON calls PARTITION BY caller WITHIN 10 MINUTES HAVING COUNT(*) >= 1
          WAIT FOR ALL SITES;""");
  private static final Topology TOPOLOGY =
      new Topology(
          Stream.of("s0", "s1", "s2").map(it -> new Topology.Group(it, List.of(it + "a"))).toList(),
          List.of(),
          Topology.DEFAULT_BEAT_MS);
  private static final SiteIds SITES = new SiteIds(TOPOLOGY);
  private static final LaneSpec.Member RULE =
      new LaneSpec.Member(0, SCRIPT.rules().get(0).text(), 1, 0, 0, Time.MAX_TIME, false);
  private static final Lane LANE =
      new Lane(new LaneSpec(0, Plan.ADAPTIVE, List.of(RULE)), SCRIPT.streams());

  private final ArrayDeque<Runnable> turns = new ArrayDeque<>();
  private final List<ShardOutput> outputs = new ArrayList<>();
  private final MemoryBudget memory = new MemoryBudget(BUDGET_BYTES).withLeastQuota(BUDGET_BYTES);
  private final AlertLogStateMachine log = new AlertLogStateMachine(TOPOLOGY, new InMemoryStore());
  private final AlertProposer proposer = new AlertProposer(this::append);
  private final Shard shard =
      new Shard(0, new ShardEnvironment(SITES, log, proposer, this, memory, outputs::add));
  private List<SiteId> unheard = SITES.all().subList(2, 3);
  private long nowMs = 60_000;
  private long entries;

  @Test
  void aFurtherCutOpensThemOnlyAsThereIsRoom() {
    List<String> rules = List.of(SCRIPT.rules().get(0).text());
    log.apply(
        entries++,
        CommandCodec.encode(
            List.of(new Command.Found("c0", 1, Plan.ADAPTIVE, SCRIPT.streams(), rules, 0))));
    List<Statement.OfKey> calls = KEYS.stream().map(ParkedWindowsTest::call).toList();
    shard.acquire(
        new Command.Checkpoint(Shards.only(0), 0, Map.of(), List.of()),
        batch(new ShardBatch.Statements(SITES.all().get(0), ShardBatch.Kind.NEWS, true, 0, calls)));
    passSeconds(5);
    assertThat(shard.stats().parkedKeys()).isGreaterThan(KEYS.size() / 2);

    unheard = SITES.all().subList(1, 3);
    outputs.clear();
    passSeconds(1);
    assertThat(keysFoundWaitingForS1()).isBetween(1L, KEYS.size() / 2L);

    passSeconds(150);
    assertThat(log.pending().read(0, PendingWindow.Cursor.START, null, 2 * KEYS.size()))
        .hasSameSizeAs(KEYS)
        .allMatch(window -> window.waitingFor().equals(List.of("s1", "s2")));
  }

  private long keysFoundWaitingForS1() {
    return outputs.stream()
        .filter(it -> it instanceof ShardOutput.Pending held && held.site().name().equals("s1"))
        .count();
  }

  private void passSeconds(int seconds) {
    for (int second = 0; second < seconds; second++) {
      nowMs += 1_000;
      shard.deliver(batch(), nowMs);
      shard.tick();
      while (!turns.isEmpty()) {
        turns.remove().run();
      }
      proposer.flush();
    }
  }

  private CompletableFuture<byte[]> append(byte[] entry) {
    log.apply(entries++, entry);
    proposer.onApplied(entry);
    return CompletableFuture.completedFuture(new byte[0]);
  }

  private static Statement.OfKey call(String key) {
    return new Statement.Push(0, key, 30_000, 60, 30_000, List.of(new Value.Text(key)));
  }

  private ShardBatch batch(ShardBatch.Statements... statements) {
    long never = Time.MIN_TIME;
    long beat = TOPOLOGY.beatOf(nowMs);
    List<SitePosition> positions = new ArrayList<>();
    Allowances allowances = new Allowances(SITES, TOPOLOGY.roster());
    for (SiteId site : SITES.all()) {
      boolean heard = !unheard.contains(site);
      positions.add(
          new SitePosition(heard, heard ? beat : 0, Shards.NONE, Shards.NONE, never, never, never));
      allowances = allowances.with(LANE, LANE.members().get(0), site, Steps.NONE);
    }
    return new ShardBatch(
        List.of(statements),
        IntList.of(),
        new ShardBatch.Sites(positions, unheard, Shards.NONE),
        List.of(EvaluationContext.of(nowMs, TOPOLOGY, LANE, SITES.all(), allowances, positions)),
        true);
  }

  @Override
  public void execute(Runnable turn) {
    turns.add(turn);
  }

  @Override
  public void executeDeferred(Runnable turn) {
    turns.add(turn);
  }

  @Override
  public void executeCostly(int level, String rule, CostlyTask task) {
    task.run();
    task.finish();
  }
}
