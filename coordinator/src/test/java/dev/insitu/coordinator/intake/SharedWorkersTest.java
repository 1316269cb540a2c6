package dev.insitu.coordinator.intake;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.alertlog.AlertLogStateMachine;
import dev.insitu.alertlog.store.InMemoryStore;
import dev.insitu.coordinator.dispatch.ShardDispatcher;
import dev.insitu.coordinator.dispatch.SiteStreams;
import dev.insitu.coordinator.publish.AlertProposer;
import dev.insitu.coordinator.shard.Shard;
import dev.insitu.coordinator.state.SiteId;
import dev.insitu.coordinator.state.SiteIds;
import dev.insitu.coordinator.supervisor.Governor;
import dev.insitu.coordinator.work.MemoryBudget;
import dev.insitu.coordinator.work.OwedWork;
import dev.insitu.coordinator.work.ShardBatch;
import dev.insitu.coordinator.work.ShardEnvironment;
import dev.insitu.coordinator.work.Workers;
import dev.insitu.protocol.bounds.Steps;
import dev.insitu.protocol.bounds.WeightLevel;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Request;
import dev.insitu.protocol.message.RuleWatermark;
import dev.insitu.protocol.message.Statement;
import dev.insitu.rules.Script;
import dev.insitu.rules.Value;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * One shard has very many keys open under the rule {@code broad}, and one under {@code narrow}. The
 * test says when a worker is free, and when it is idle.
 */
class SharedWorkersTest implements Workers {
  private static final String RULE =
      "CREATE RULE %s ON calls PARTITION BY caller WITHIN 1 MINUTE WHERE %s HAVING COUNT(*) >= 1";
  private static final Script SCRIPT = Script.parse("CREATE STREAM calls (caller TEXT, n INT);");
  private static final Topology TOPOLOGY =
      new Topology(
          List.of(
              new Topology.Group("s0", List.of("s0a")), new Topology.Group("s1", List.of("s1a"))),
          List.of(new Topology.Group("here", List.of("c0"))),
          500);
  private static final SiteIds SITES = new SiteIds(TOPOLOGY);
  private static final SiteId S0 = SITES.all().get(0);
  private static final SiteId S1 = SITES.all().get(1);
  private static final int BROAD = 0;
  private static final int NARROW = 1;
  private static final int KEYS = 400;

  private final ArrayDeque<Runnable> turns = new ArrayDeque<>();
  private final ArrayDeque<Runnable> idleTurns = new ArrayDeque<>();
  private final List<String> alerted = new ArrayList<>();
  private final AlertLogStateMachine log = new AlertLogStateMachine(TOPOLOGY, new InMemoryStore());
  private final AlertProposer proposer = new AlertProposer(this::append);
  private final SiteStreams streams = new SiteStreams(SITES);
  private final ShardDispatcher dispatcher =
      new ShardDispatcher(
          TOPOLOGY,
          new ShardEnvironment(
              SITES, log, proposer, this, new MemoryBudget(Long.MAX_VALUE), output -> {}),
          streams);
  private final Iterator<String> keys =
      IntStream.iterate(0, i -> i + 1)
          .mapToObj(i -> "+" + i)
          .filter(key -> Shards.of(key) == 0)
          .iterator();
  private long beat = 1_000;
  private long index;

  @BeforeEach
  void start() {
    List<String> rules =
        List.of(RULE.formatted("broad", "n < 10"), RULE.formatted("narrow", "n = 10"));
    apply(new Command.Found("c0", 1, Plan.ADAPTIVE, SCRIPT.streams(), rules, 0));
    dispatcher.acquire(
        List.of(new Command.Checkpoint(Shards.only(0), 0, Map.of(), List.of())), nowMs());
    SITES
        .all()
        .forEach(
            site ->
                List.of(BROAD, NARROW)
                    .forEach(rule -> announce(site, rule, RuleWatermark.CURRENT)));
    closeBeat();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBacklogKeepsToItsShareWhenNoHeardSiteLagsAnyMore(boolean cutOff) {
    announce(S1, BROAD, new RuleWatermark(beat - 10, 50, 0));
    call(KEYS, 1, beat);
    closeBeat();
    run(true);

    if (cutOff) {
      streams.setHeard(streams.of(S1), false, nowMs());
      dispatcher.onChanged();
    } else {
      announce(S1, BROAD, RuleWatermark.CURRENT);
    }
    call(1, 10, beat + 1);
    closeBeat();
    run(false);

    assertThat(alerted).startsWith("narrow").hasSizeLessThan(KEYS / 10);
    assertThat(postponed().get("broad").lagMs()).isPositive();
    run(true);
    assertThat(alerted).hasSize(KEYS + 1);
    closeBeat();
    run(true);
    assertThat(postponed()).isEmpty();
  }

  @Test
  void aHeldMatchWaitsForNoIdleWorkerOnceItsSiteHasCaughtUp() {
    call(1, 1, beat + 1);
    streams.setHeard(streams.of(S0), false, nowMs());
    dispatcher.onChanged();
    closeBeat();
    run(false);
    streams.setHeard(streams.of(S0), true, nowMs());
    dispatcher.onChanged();
    announce(S0, BROAD, new RuleWatermark(beat - 10, 50, 0));
    dispatcher.leaveOut(0, dispatcher.contexts(nowMs()).get(0).lane().members().get(BROAD), S0);
    closeBeat();
    run(true);
    assertThat(alerted).isEmpty();

    announce(S0, BROAD, RuleWatermark.CURRENT);
    closeBeat();
    run(false);

    assertThat(alerted).containsExactly("broad");
  }

  @Test
  void theKeysOfRulesThatKeepUpTakeTurns() {
    call(KEYS, 1, beat + 2);
    call(1, 10, beat + 2);
    closeBeat();
    run(false);

    closeBeat();
    while (!alerted.contains("narrow")) {
      turns.remove().run();
      proposer.flush();
    }

    assertThat(alerted.size()).isLessThan(KEYS / 2);
  }

  @Test
  void aRuleIsPreparedWhileAnotherHasABacklog() {
    call(KEYS, 1, beat);
    closeBeat();
    run(true);
    int crowded = put("crowded", "n < 5");
    // Each of its keys then waits for a pull, which nobody answers.
    Steps any = Steps.NONE.raise(Time.MIN_TIME, Time.MAX_TIME, WeightLevel.WHOLE + 1);
    say(S1, new Statement.Allowance(0, crowded, any, RuleWatermark.CURRENT));
    closeBeat();
    run(false);

    int cheap = put("cheap", "n = 20");
    run(false);
    for (int turn = 0; turn < KEYS / 3 && dispatcher.isRescanning(0, cheap); turn++) {
      idleTurns.remove().run();
    }

    assertThat(dispatcher.isRescanning(0, crowded)).isTrue();
    assertThat(dispatcher.isRescanning(0, cheap)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNewRuleIsNotBlamedForTheDelayThatFollowsACut(boolean cutOff) {
    put("fresh", "n = 20");
    apply(new Command.ActivateRule("fresh", 1, nowMs()));
    dispatcher.followCatalog();
    streams.setHeard(streams.of(S1), !cutOff, cutOff ? nowMs() : 0);
    Governor governor = new Governor(TOPOLOGY, SITES, () -> 1 << 30, proposer, dispatcher);
    List<Request> pauses = new ArrayList<>();

    for (int round = 0; round < 4; round++) {
      call(1, 20, beat + 1);
      closeBeat();
      dispatcher.shard(0).tick();
      run(false);
      governor.onDelay(400);
      governor.endRound(false, (site, message) -> {}, (site, pause) -> pauses.add(pause), nowMs());
    }

    assertThat(pauses.isEmpty()).isEqualTo(cutOff);
  }

  @ParameterizedTest
  @ValueSource(ints = {16, KEYS})
  void aLiveRuleThatLagsIsPausedOnlyIfManyOfItsKeysWait(int waiting) {
    announce(S1, BROAD, new RuleWatermark(beat - 10, 50, 0));
    call(KEYS, 1, beat);
    for (int beats = 0; beats < 4; beats++) {
      closeBeat();
      run(false);
    }
    // Each turn works off its share, which leaves the last keys waiting since the beginning.
    OwedWork left = postponed().get("broad");
    while (left.queuedKeys() > waiting) {
      left = postponed().get("broad");
    }
    assertThat(left.queuedMs()).isGreaterThan(1_000);
    List<Request> pauses = new ArrayList<>();

    Governor governor = new Governor(TOPOLOGY, SITES, () -> 1 << 30, proposer, dispatcher);
    governor.onDelay(400);
    governor.endRound(false, (site, message) -> {}, (site, pause) -> pauses.add(pause), nowMs());

    assertThat(pauses).hasSize(waiting == KEYS ? 1 : 0);
  }

  @Test
  void theKeysOfARuleThatIsHeldGetNoTurnUntilItIsLetGo() {
    announce(S1, BROAD, new RuleWatermark(beat - 10, 50, 0));
    dispatcher.setHeld(rule -> rule.id() == BROAD);
    call(KEYS, 1, beat);
    closeBeat();
    run(true);
    assertThat(postponed().get("broad").queuedKeys()).isEqualTo(KEYS);

    dispatcher.setHeld(rule -> false);
    closeBeat();
    run(true);

    assertThat(postponed().getOrDefault("broad", OwedWork.NONE).queuedKeys()).isZero();
  }

  /** Returns the id of the rule, which all sites have opened. */
  @Test
  void allowancesThatRiseOneAfterAnotherCauseOnePassInABeat() {
    Steps little = Steps.NONE.raise(nowMs(), Time.MAX_TIME, WeightLevel.NONE + 1);
    for (SiteId site : List.of(S0, S1)) {
      say(site, new Statement.Allowance(0, BROAD, little, RuleWatermark.CURRENT));
      dispatcher.dispatch(Shards.ALL, nowMs());
      run(true);
      assertThat(dispatcher.isRescanning(0, BROAD)).isEqualTo(site.equals(S1));
    }
    assertThat(dispatcher.shard(0).interest()).isEqualTo(Shard.Interest.BEATS);

    closeBeat();
    run(true);

    assertThat(dispatcher.isRescanning(0, BROAD)).isFalse();
  }

  private int put(String name, String where) {
    apply(new Command.PutRule(RULE.formatted(name, where), nowMs() - 10_000));
    dispatcher.followCatalog();
    int id = dispatcher.contexts(nowMs()).get(0).lane().members().size() - 1;
    SITES.all().forEach(site -> announce(site, id, RuleWatermark.CURRENT));
    closeBeat();
    return id;
  }

  private void announce(SiteId site, int rule, RuleWatermark watermark) {
    say(site, new Statement.Allowance(0, rule, Steps.NONE, watermark));
  }

  /** So many new keys each have an event at s0. */
  private void call(int count, int n, long savedBeat) {
    for (int i = 0; i < count; i++) {
      String key = keys.next();
      List<Value> values = List.of(new Value.Text(key), new Value.Int(n));
      say(S0, new Statement.Push(0, key, TOPOLOGY.timeOf(beat), savedBeat, index++, values));
    }
  }

  private void say(SiteId site, Statement statement) {
    dispatcher.add(site, List.of(statement), beat, ShardBatch.Kind.NEWS);
  }

  private void closeBeat() {
    beat++;
    streams.all().forEach(stream -> stream.closedBeat = beat);
    dispatcher.onMoved();
    dispatcher.dispatch(Shards.ALL, nowMs());
  }

  private void run(boolean idle) {
    while (!turns.isEmpty() || idle && !idleTurns.isEmpty()) {
      (turns.isEmpty() ? idleTurns : turns).remove().run();
      proposer.flush();
    }
  }

  private Map<String, OwedWork> postponed() {
    dispatcher.shard(0).tick();
    run(false);
    return OwedWork.ofAll(dispatcher.stats());
  }

  private long nowMs() {
    return TOPOLOGY.timeOf(beat) + 100;
  }

  private void apply(Command command) {
    log.apply(log.appliedIndex() + 1, CommandCodec.encode(List.of(command)));
  }

  private CompletableFuture<?> append(byte[] entry) {
    CommandCodec.decode(entry).stream()
        .filter(Command.Alert.class::isInstance)
        .forEach(alert -> alerted.add(((Command.Alert) alert).rule()));
    log.apply(log.appliedIndex() + 1, entry);
    proposer.onApplied(entry);
    return CompletableFuture.completedFuture(true);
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
