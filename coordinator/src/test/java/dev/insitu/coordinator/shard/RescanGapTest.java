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
import dev.insitu.coordinator.work.RescanRequest;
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
import dev.insitu.protocol.message.RuleWatermark;
import dev.insitu.protocol.message.Statement;
import dev.insitu.rules.Script;
import dev.insitu.rules.Value;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An allowance rises for all time, so a pass reopens a key from far beyond the horizon. */
class RescanGapTest implements Workers {
  private static final long START_MS = 2 * Time.LATEST_MS;
  private static final long EVENT_MS = START_MS - Time.LATEST_MS;
  private static final Topology TOPOLOGY =
      new Topology(
          List.of(
              new Topology.Group("s0", List.of("s0a")), new Topology.Group("s1", List.of("s1a"))),
          List.of(),
          Topology.DEFAULT_BEAT_MS);
  private static final SiteIds SITES = new SiteIds(TOPOLOGY);
  private static final SiteId SITE = SITES.all().get(0);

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
  private final List<CostlyTask> background = new ArrayList<>();
  private boolean isBackgroundBusy;
  private Steps allowance = Steps.NONE;
  private Steps otherAllowance = Steps.NONE;
  private RuleWatermark watermark = RuleWatermark.CURRENT;
  private boolean hearsOtherSite = true;
  private long nowMs = START_MS;

  @ParameterizedTest
  @ValueSource(strings = {">= 10", "= 10 SETTLE 5 SECONDS"})
  void aGapIsOwedOnlyOnceWindowsExpireWhileThePullGoesUnanswered(String bound) {
    Lane lane = awaitAnAnswerForOldWindows(bound);

    passSeconds(lane, 180);
    assertThat(outputs).anyMatch(RescanGapTest::owesGap);
  }

  /** The owner's checkpoints may name the key, since it also waits for a site that is away. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStandbyOwesNoGapForAnAnswerUntilItCouldAskForIt(boolean isNamed) {
    Lane lane = awaitAnAnswerForOldWindows(">= 10");
    long leftBeat = TOPOLOGY.beatOf(START_MS);
    List<Command.Checkpoint.OpenKey> named =
        isNamed ? List.of(new Command.Checkpoint.OpenKey(0, "+1", EVENT_MS, leftBeat)) : List.of();
    for (int round = 0; round < 18; round++) {
      shard.followOwner(
          new Command.Checkpoint(
              Shards.only(0), TOPOLOGY.beatOf(nowMs), Map.of("s1", leftBeat), named));
      passSeconds(lane, 10);
    }
    assertThat(outputs).noneMatch(RescanGapTest::owesGap);

    passSeconds(lane, 90);
    assertThat(outputs).anyMatch(RescanGapTest::owesGap);
  }

  private Lane awaitAnAnswerForOldWindows(String bound) {
    Lane lane = laneOf(bound);
    shard.acquire(
        new Command.Checkpoint(Shards.only(0), TOPOLOGY.beatOf(nowMs), Map.of(), List.of()),
        batch(
            lane,
            LongStream.range(0, 9).mapToObj(RescanGapTest::call).toArray(Statement.OfKey[]::new)));
    passSeconds(lane, 5);

    allowance = Steps.NONE.set(Time.MIN_TIME, Time.MAX_TIME, WeightLevel.UNLIMITED - 1);
    passSeconds(lane, 1);
    outputs.clear();
    shard.rescan(
        new RescanRequest(RescanRequest.Scope.ALL_RULES, Time.MIN_TIME, TOPOLOGY.beatOf(nowMs)));
    passSeconds(lane, 5);
    assertThat(shard.stats().openKeys()).isOne();
    assertThat(outputs).noneMatch(RescanGapTest::owesGap);
    return lane;
  }

  /** New calls keep giving the key turns while its old ends are being evaluated. */
  @Test
  void soItIsIfTheKeyKeepsGoingToTheBackground() {
    int calls = 12000;
    Lane lane = laneOf(">= " + 2 * calls);
    allowance = Steps.NONE.set(Time.MIN_TIME, Time.MAX_TIME, WeightLevel.UNLIMITED - 1);
    shard.acquire(
        new Command.Checkpoint(Shards.only(0), TOPOLOGY.beatOf(nowMs), Map.of(), List.of()),
        batch(
            lane,
            LongStream.range(0, calls)
                .mapToObj(RescanGapTest::call)
                .toArray(Statement.OfKey[]::new)));
    for (int round = 0; round < 14; round++) {
      isBackgroundBusy = true;
      for (int turn = 0; turn < 2; turn++) {
        shard.deliver(batch(lane, call(calls + 2L * round + turn)), nowMs);
        passSeconds(lane, 2);
      }
      isBackgroundBusy = false;
      background.forEach(task -> executeCostly(0, "ten", task));
      background.clear();
      passSeconds(lane, 26);
    }

    assertThat(outputs).anyMatch(RescanGapTest::owesGap);
  }

  @Test
  void aLagCountsAgainstALongPendingKeyOnlyFromItsBeginning() {
    Lane lane = holdAMatchUntilItExpires();

    watermark = new RuleWatermark(TOPOLOGY.beatOf(START_MS), 0, 0);
    callNow(lane);
    assertThat(outputs).noneMatch(RescanGapTest::owesGap);
  }

  @Test
  void aLagThatWentOnWhileAPendingKeySleptIsOwedItsGap() {
    Lane lane = holdAMatchUntilItExpires();

    watermark = new RuleWatermark(TOPOLOGY.beatOf(START_MS), 0, 0);
    passSeconds(lane, 90);
    callNow(lane);
    assertThat(outputs).anyMatch(RescanGapTest::owesGap);
  }

  @Test
  void aPassOverALongPendingKeyOwesItsHeardSiteNoGap() {
    Lane lane = holdAMatchUntilItExpires();

    allowance = Steps.NONE.set(Time.MIN_TIME, Time.MAX_TIME, WeightLevel.UNLIMITED - 1);
    passSeconds(lane, 1);
    shard.rescan(
        new RescanRequest(RescanRequest.Scope.ALL_RULES, Time.MIN_TIME, TOPOLOGY.beatOf(nowMs)));
    passSeconds(lane, 5);
    assertThat(outputs).noneMatch(RescanGapTest::owesGap);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aKeyThatWaitsOnlyForAHeardSiteIsNotPendingForAnUnheardOne(boolean hasAllowance) {
    Lane lane = laneOf(">= 10");
    hearsOtherSite = false;
    otherAllowance = Steps.NONE.set(Time.MIN_TIME, Time.MAX_TIME, hasAllowance ? 1 : 0);
    int level = WeightLevel.WHOLE + 1;
    shard.acquire(
        new Command.Checkpoint(Shards.only(0), TOPOLOGY.beatOf(nowMs), Map.of(), List.of()),
        batch(lane, new Statement.Claim(0, "+1", Statement.ALL_RULES, Time.floor(nowMs), level)));

    passSeconds(lane, 5);

    assertThat(outputs)
        .anyMatch(ShardOutput.ToSite.class::isInstance)
        .noneMatch(ShardOutput.Pending.class::isInstance);
  }

  /** Among a thousand sites, some allowance has risen again before any pass can end. */
  @Test
  void everyKeyIsReachedWhileAllowancesKeepRising() {
    Lane lane = laneOf(">= 10");
    List<Statement.OfKey> calls = new ArrayList<>();
    List<String> near = new ArrayList<>();
    for (int phone = 0; phone < 2_000; phone++) {
      String key = "+" + phone;
      boolean isNear = phone % 500 == 0;
      near.addAll(isNear ? List.of(key) : List.of());
      for (int call = 0; call < (isNear ? 9 : 7); call++) {
        List<Value> values = List.of(new Value.Text(key));
        calls.add(new Statement.Push(0, key, nowMs, TOPOLOGY.beatOf(nowMs), calls.size(), values));
      }
    }
    shard.acquire(
        new Command.Checkpoint(Shards.only(0), TOPOLOGY.beatOf(nowMs), Map.of(), List.of()),
        batch(lane, calls.toArray(Statement.OfKey[]::new)));
    passSeconds(lane, 1);
    assertThat(outputs).noneMatch(ShardOutput.ToSite.class::isInstance);

    allowance = Steps.NONE.set(nowMs, Time.MAX_TIME, WeightLevel.atMost(0.15));
    shard.deliver(batch(lane), nowMs);
    for (int turn = 0; turn < 1_000; turn++) {
      shard.rescan(new RescanRequest(new RescanRequest.Scope(0, 0), nowMs, TOPOLOGY.beatOf(nowMs)));
      turns.remove().run();
    }

    assertThat(outputs)
        .filteredOn(ShardOutput.ToSite.class::isInstance)
        .map(output -> ((Request.OfKey) ((ShardOutput.ToSite) output).request()).key())
        .hasSameElementsAs(near);
  }

  private Lane holdAMatchUntilItExpires() {
    Lane lane = laneOf(">= 10 WAIT FOR ALL SITES");
    hearsOtherSite = false;
    shard.acquire(
        new Command.Checkpoint(Shards.only(0), TOPOLOGY.beatOf(nowMs), Map.of(), List.of()),
        batch(
            lane,
            LongStream.range(0, 10).mapToObj(RescanGapTest::call).toArray(Statement.OfKey[]::new)));
    passSeconds(lane, 420);
    assertThat(outputs)
        .noneMatch(RescanGapTest::owesGap)
        .anyMatch(it -> it instanceof ShardOutput.Pending owed && owed.fromMs() <= EVENT_MS);
    return lane;
  }

  private void callNow(Lane lane) {
    List<Value> values = List.of(new Value.Text("+1"));
    shard.deliver(
        batch(lane, new Statement.Push(0, "+1", nowMs, TOPOLOGY.beatOf(nowMs), 10, values)), nowMs);
    passSeconds(lane, 5);
  }

  private static Statement.OfKey call(long seq) {
    return new Statement.Push(
        0, "+1", EVENT_MS, TOPOLOGY.beatOf(START_MS), seq, List.of(new Value.Text("+1")));
  }

  private static boolean owesGap(ShardOutput output) {
    return output instanceof ShardOutput.Pending pending
        && pending.site().equals(SITE)
        && pending.fromMs() <= EVENT_MS;
  }

  private void passSeconds(Lane lane, int seconds) {
    for (int second = 0; second < seconds; second++) {
      nowMs += 1_000;
      shard.deliver(batch(lane), nowMs);
      shard.tick();
      while (!turns.isEmpty()) {
        turns.remove().run();
      }
    }
  }

  private static Lane laneOf(String bound) {
    Script script =
        Script.parse(
            """
            CREATE STREAM calls (caller TEXT);
            CREATE RULE ten ON calls PARTITION BY caller WITHIN 1 MINUTE HAVING COUNT(*) %s;"""
                .formatted(bound));
    LaneSpec.Member rule =
        new LaneSpec.Member(0, script.rules().get(0).text(), 1, 0, 0, Time.MAX_TIME, false);
    return new Lane(new LaneSpec(0, Plan.ADAPTIVE, List.of(rule)), script.streams());
  }

  private ShardBatch batch(Lane lane, Statement.OfKey... statements) {
    long never = Time.MIN_TIME;
    List<SitePosition> positions =
        List.of(
            new SitePosition(
                true, TOPOLOGY.beatOf(nowMs), Shards.NONE, Shards.NONE, never, never, never),
            new SitePosition(
                hearsOtherSite,
                TOPOLOGY.beatOf(nowMs),
                Shards.NONE,
                Shards.NONE,
                never,
                never,
                never));
    LaneRule rule = lane.members().get(0);
    Allowances allowances =
        new Allowances(SITES, TOPOLOGY.roster())
            .with(lane, rule, SITE, allowance)
            .with(lane, rule, SITE, watermark)
            .with(lane, rule, SITES.all().get(1), otherAllowance);
    return new ShardBatch(
        List.of(
            new ShardBatch.Statements(SITE, ShardBatch.Kind.NEWS, false, 0, List.of(statements))),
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
    if (isBackgroundBusy) {
      background.add(task);
    } else {
      task.run();
      task.finish();
    }
  }
}
