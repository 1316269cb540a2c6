package dev.insitu.coordinator.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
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
import dev.insitu.coordinator.work.Wait;
import dev.insitu.coordinator.work.Workers;
import dev.insitu.protocol.bounds.Steps;
import dev.insitu.protocol.bounds.WeightLevel;
import dev.insitu.protocol.catalog.Lane;
import dev.insitu.protocol.catalog.LaneRule;
import dev.insitu.protocol.catalog.LaneSpec;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Shards;
import dev.insitu.protocol.cluster.Slots;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.PendingPage;
import dev.insitu.protocol.message.PendingWindow;
import dev.insitu.protocol.message.Request;
import dev.insitu.protocol.message.Statement;
import dev.insitu.rules.Script;
import dev.insitu.rules.Value;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.lang.management.ManagementFactory;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A shard that starts with nothing: it hears of every key at once, and of its sites one by one. */
class ColdStartTest implements Workers {
  private static final long NOW_MS = 60_000;
  private static final int NEED = 200;
  private static final Script SCRIPT =
      Script.parse(
          """
          CREATE STREAM calls (caller TEXT);
          CREATE RULE busy ON calls PARTITION BY caller WITHIN 1 MINUTE HAVING COUNT(*) >= %d;"""
              .formatted(NEED));
  private static final Topology TOPOLOGY =
      new Topology(
          List.of(
              new Topology.Group("s0", List.of("s0a")), new Topology.Group("s1", List.of("s1a"))),
          List.of(),
          Topology.DEFAULT_BEAT_MS);
  private static final SiteIds SITES = new SiteIds(TOPOLOGY);
  private static final SiteId FIRST = SITES.all().get(0);
  private static final SiteId SECOND = SITES.all().get(1);
  private static final Lane LANE =
      new Lane(LaneSpec.of(0, Plan.ADAPTIVE, SCRIPT.rules()), SCRIPT.streams());
  private static final LaneRule RULE = LANE.members().get(0);

  private final ArrayDeque<Runnable> turns = new ArrayDeque<>();
  private final List<SiteId> asked = new ArrayList<>();
  private final List<String> pulledKeys = new ArrayList<>();
  private final List<Integer> lookedUp = new ArrayList<>();
  private final List<Integer> urgentlyLookedUp = new ArrayList<>();
  private long checkpointBeat;
  private final AlertLogStateMachine log = new AlertLogStateMachine(TOPOLOGY, new InMemoryStore());
  private final Shard shard =
      new Shard(
          0,
          new ShardEnvironment(
              SITES,
              log,
              new AlertProposer(entry -> new CompletableFuture<>()),
              this,
              new MemoryBudget(Long.MAX_VALUE),
              output -> {
                if (output instanceof ShardOutput.ToSite request) {
                  asked.add(request.site());
                  if (request.request() instanceof Request.Pull pull) {
                    pulledKeys.add(pull.key());
                  }
                } else if (output instanceof ShardOutput.LookUp lookup) {
                  lookedUp.add(lookup.slot());
                  if (lookup.urgent()) {
                    urgentlyLookedUp.add(lookup.slot());
                  }
                } else if (output instanceof ShardOutput.Deferred claim) {
                  lookedUp.add(claim.slot());
                } else if (output instanceof ShardOutput.Checkpointed done) {
                  checkpointBeat = done.part().beat();
                }
              }));
  private Allowances allowances =
      new Allowances(SITES, TOPOLOGY.roster()).with(LANE, RULE, FIRST, Steps.NONE);

  @Test
  void anAllowanceThatHasSinceBeenGivenUpReopensTheWindowsThatItCovered() {
    acquire(
        batch(
            false,
            IntStream.range(1, NEED)
                .<Statement.OfKey>mapToObj(
                    timeMs ->
                        new Statement.Push(
                            0, "+1", timeMs, 1, timeMs, List.of(new Value.Text("+1"))))
                .toList()));
    takeTurns();
    assertThat(asked).isEmpty();

    int level = LANE.allowance(RULE, TOPOLOGY.roster(), SECOND.name());
    allowances =
        allowances.with(LANE, RULE, SECOND, Steps.NONE.raise(Time.MIN_TIME, NOW_MS / 2, level));
    shard.deliver(batch(true, List.of()), NOW_MS);
    takeTurns();
    assertThat(asked).contains(SECOND);
  }

  @Test
  void harmlessClaimsWaitForNoEvaluation() {
    allowances = allowances.with(LANE, RULE, SECOND, Steps.NONE);
    acquire(batch(true, List.of()));
    takeTurns();
    shard.deliver(batch(true, claims(Lane.STANDARD_CLAIM), false), NOW_MS);

    assertThat(takeTurns()).isEqualTo(1);
  }

  /** The claim is harmless only by what is known, and the site that returns may know more. */
  @Test
  void aClaimThatComesWithTheReturnOfAnAbsentSiteIsLookedUp() {
    allowances = allowances.with(LANE, RULE, SECOND, Steps.NONE);
    acquire(whileSecondLoads(false, List.of()));
    takeTurns();

    shard.deliver(whileSecondLoads(true, claims(Lane.STANDARD_CLAIM).subList(0, 1)), NOW_MS);
    takeTurns();

    assertThat(lookedUp).containsExactly(Slots.of("+0"));
  }

  @Test
  void aFirstClaimOpensItsKeyDuringALoadOnlyOnceARestatementPutsItInDoubt() {
    allowances = allowances.with(LANE, RULE, SECOND, Steps.NONE);
    acquire(loading(IntList.of(), news(claims(Lane.STANDARD_CLAIM))));
    takeTurns();
    assertThat(urgentlyLookedUp).isEmpty();

    List<Statement.OfKey> restated =
        List.of(
            new Statement.Claim(0, "+1", Statement.ALL_RULES, 0, Lane.STANDARD_CLAIM),
            new Statement.Claim(0, "+2", Statement.ALL_RULES, 0, WeightLevel.atMost(0.95)));
    shard.deliver(
        loading(
            IntList.of(),
            new ShardBatch.Statements(
                SECOND, ShardBatch.Kind.LOADED, false, Long.MAX_VALUE, restated)),
        NOW_MS);
    takeTurns();

    assertThat(urgentlyLookedUp).containsExactly(Slots.of("+2"));
  }

  @Test
  void noCheckpointPassesAFirstClaimUntilTheLoadHasEnded() {
    allowances = allowances.with(LANE, RULE, SECOND, Steps.NONE);
    Command.Checkpoint received = new Command.Checkpoint(Shards.only(0), 100, Map.of(), List.of());
    acquire(loading(IntList.of(), news(claims(Lane.STANDARD_CLAIM))));
    shard.checkpoint(1, received);
    takeTurns();
    assertThat(checkpointBeat).isZero();

    shard.deliver(batch(true, List.of()), NOW_MS);
    shard.checkpoint(2, received);
    takeTurns();
    assertThat(checkpointBeat).isEqualTo(100);
  }

  @Test
  void theMarkedKeysOfALostSiteAreLookedUpBehindTheAlertsUnlessAClientAsks() {
    String key =
        IntStream.iterate(0, i -> i + 1)
            .mapToObj(i -> "+" + i)
            .filter(it -> Shards.of(it) == 0)
            .findFirst()
            .orElseThrow();
    Command.Mark call = new Command.Mark(RULE.relevance(), key, SECOND.name(), 1_000, 1_000);
    List<String> rules = List.of(RULE.rule().text());
    log.apply(
        0,
        CommandCodec.encode(
            List.of(
                new Command.Found("c0", 1, Plan.ADAPTIVE, SCRIPT.streams(), rules, 0),
                new Command.Sent(TOPOLOGY.beatOf(NOW_MS), List.of(call)))));
    acquire(whileSecondIsLost(IntList.of()));
    CompletableFuture<?> listing = shard.pending("", PendingWindow.Cursor.START, 10);
    takeTurns();
    assertThat(lookedUp).containsExactly(Slots.of(key));
    assertThat(urgentlyLookedUp).isEmpty();
    assertThat(listing).isNotDone();

    CompletableFuture<?> ofKey = shard.pending(key, PendingWindow.Cursor.START, 10);
    takeTurns();
    assertThat(urgentlyLookedUp).containsExactly(Slots.of(key));
    assertThat(ofKey).isNotDone();
  }

  @Test
  void aStormOfPendingWindowsIsListedAtOnceAndOpenedOnlyAsFastAsItIsLookedUp() {
    List<String> rules = List.of(RULE.rule().text());
    List<PendingWindow> windows =
        IntStream.range(0, 40_000)
            .mapToObj(
                i ->
                    new PendingWindow(
                        RULE.rule().name(), "+" + i, 1_000, 0.5, List.of(SECOND.name())))
            .toList();
    log.apply(
        0,
        CommandCodec.encode(
            List.of(
                new Command.Found("c0", 1, Plan.ADAPTIVE, SCRIPT.streams(), rules, 0),
                new Command.Pending(windows))));
    List<PendingWindow> own = windows.stream().filter(it -> Shards.of(it.key()) == 0).toList();
    acquire(whileSecondIsLost(IntList.of()));
    CompletableFuture<List<PendingWindow>> listing =
        shard.pending("", PendingWindow.Cursor.START, 1_000).thenApply(PendingPage::windows);
    takeTurns();
    assertThat(lookedUp).hasSizeBetween(100, 200);
    assertThat(listing.getNow(List.of())).containsExactlyInAnyOrderElementsOf(own);

    IntList all = new IntArrayList();
    for (int round = 0; round < 10; round++) {
      IntList answered = new IntArrayList(lookedUp);
      all.addAll(answered);
      lookedUp.clear();
      shard.deliver(whileSecondIsLost(answered), NOW_MS);
      takeTurns();
    }
    assertThat(own).allMatch(window -> all.contains(Slots.of(window.key())));
  }

  private ShardBatch whileSecondIsLost(IntList answered) {
    ShardBatch cut = whileSecondLoads(false, List.of());
    ShardBatch.Sites sites =
        new ShardBatch.Sites(cut.sites().positions(), List.of(SECOND), Shards.ALL);
    return new ShardBatch(List.of(), answered, sites, cut.contexts(), true);
  }

  private ShardBatch whileSecondLoads(boolean heard, List<Statement.OfKey> fromFirst) {
    ShardBatch usual = batch(heard, fromFirst);
    SitePosition loading =
        new SitePosition(
            heard,
            TOPOLOGY.beatOf(NOW_MS),
            Shards.NONE,
            Shards.ALL,
            Time.MIN_TIME,
            Time.MIN_TIME,
            Time.MIN_TIME);
    ShardBatch.Sites sites =
        new ShardBatch.Sites(
            List.of(position(true), loading),
            usual.sites().unheard(),
            heard ? Shards.ALL : Shards.NONE);
    return new ShardBatch(usual.statements(), IntList.of(), sites, usual.contexts(), true);
  }

  @Test
  void theAnswerToAPullDoesNotWaitBehindABurstOfNewKeys() {
    allowances = allowances.with(LANE, RULE, SECOND, Steps.NONE);
    List<Statement.OfKey> claims = claims(WeightLevel.WHOLE + 1);
    acquire(batch(true, claims.subList(0, 1)));
    takeTurns();
    pulledKeys.clear();
    List<Statement.OfKey> burst = new ArrayList<>(claims.subList(1, claims.size()));
    burst.add(new Statement.Limit(0, "+0", RULE.id(), 0, 0, WeightLevel.WHOLE + 1));
    shard.deliver(batch(true, burst, false), NOW_MS);
    takeTurns();
    assertThat(pulledKeys.indexOf("+0")).isBetween(0, 1);
  }

  /** Time would vary with the machine, so this counts what the thread allocates. */
  @Test
  void aBeatATickAndACheckpointCostNextToNothingForEachKeyThatWaits() {
    allowances = allowances.with(LANE, RULE, SECOND, Steps.NONE);
    List<Statement.OfKey> claims = claims(WeightLevel.WHOLE + 1);
    acquire(batch(true, claims));
    takeTurns();
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long leastBytes = Long.MAX_VALUE;
    for (int beat = 0; beat < 3; beat++) {
      long startBytes = threads.getCurrentThreadAllocatedBytes();
      shard.deliver(batch(true, List.of()), NOW_MS);
      shard.tick();
      shard.checkpoint(beat, new Command.Checkpoint(Shards.only(0), 100, Map.of(), List.of()));
      takeTurns();
      leastBytes = Math.min(leastBytes, threads.getCurrentThreadAllocatedBytes() - startBytes);
    }

    assertThat(shard.stats().openKeys()).isEqualTo(claims.size());
    assertThat(leastBytes).isLessThan(8L * claims.size());
  }

  /** A burst of statements must not leave their turn only a few of the keys that they open. */
  @Test
  void aBacklogShrinksByAFixedPartWithEachBeat() {
    allowances = allowances.with(LANE, RULE, SECOND, Steps.NONE);
    List<Statement.OfKey> claims = claims(WeightLevel.WHOLE + 1);
    acquire(batch(true, claims));
    for (int beat = 0; beat < 20; beat++) {
      shard.deliver(batch(true, List.of()), NOW_MS);
      turns.remove().run();
    }

    assertThat(asked.size()).isGreaterThan(claims.size() / 10);
  }

  @Test
  void aSnapshotThatComesWhileALookupAwaitsAnotherSiteDropsNothingThatMustThenBeFetched() {
    allowances = allowances.with(LANE, RULE, SECOND, Steps.NONE);
    Statement.OfKey call = new Statement.Push(0, "+1", 1_000, 1, 0, List.of(new Value.Text("+1")));
    acquire(
        loading(
            IntList.of(),
            loaded(
                new Statement.Resend(0, "+1", Time.MIN_TIME, Time.MAX_TIME, true, 1_000), call)));
    takeTurns();
    shard.deliver(
        loading(
            IntList.of(Slots.of("+1")),
            loaded(new Statement.Resend(0, "+1", 30_000, Time.MAX_TIME, true, Time.MAX_TIME))),
        NOW_MS);
    takeTurns();

    assertThat(asked).isEmpty();
  }

  /** A part of the second pass may run on into shards that the first has yet to reach. */
  @Test
  void termsThatComeBeforeTheEventsDoNotStandForThem() {
    allowances = allowances.with(LANE, RULE, SECOND, Steps.NONE);
    acquire(loading(IntList.of(), news(claims(WeightLevel.WHOLE + 1).subList(0, 1))));
    takeTurns();
    Statement.OfKey terms =
        new Statement.Resend(0, "+0", Time.MIN_TIME, Time.MIN_TIME, false, Time.MAX_TIME);
    shard.deliver(loading(IntList.of(), loaded(terms)), NOW_MS);
    takeTurns();
    List<Statement.OfKey> whole = new ArrayList<>();
    for (int call = 1; call < NEED; call++) {
      whole.add(new Statement.Push(0, "+0", call, 1, call, List.of(new Value.Text("+0"))));
    }
    whole.add(claims(WeightLevel.atMost(0.5)).get(0));
    shard.deliver(
        loading(IntList.of(Slots.of("+0")), loaded(whole.toArray(Statement.OfKey[]::new))), NOW_MS);
    takeTurns();

    assertThat(pulledKeys).contains("+0");
  }

  private static ShardBatch.Statements loaded(Statement.OfKey... statements) {
    return new ShardBatch.Statements(
        FIRST, ShardBatch.Kind.LOADED, false, Long.MAX_VALUE, List.of(statements));
  }

  private ShardBatch loading(IntList lookedUp, ShardBatch.Statements statements) {
    ShardBatch plain = batch(true, List.of());
    return new ShardBatch(
        List.of(statements),
        lookedUp,
        new ShardBatch.Sites(plain.sites().positions(), List.of(), Shards.ALL),
        plain.contexts(),
        true);
  }

  @Test
  void anUnansweredPullCountsAsAWaitOfItsRule() {
    allowances = allowances.with(LANE, RULE, SECOND, Steps.NONE);
    acquire(
        batch(
            true,
            List.of(new Statement.Claim(0, "+1", Statement.ALL_RULES, 0, WeightLevel.WHOLE + 1))));
    takeTurns();
    long laterMs = NOW_MS + 74_000;
    List<SitePosition> positions = List.of(position(true), position(true));
    shard.deliver(
        new ShardBatch(
            List.of(),
            IntList.of(),
            new ShardBatch.Sites(positions, List.of(), Shards.NONE),
            List.of(
                EvaluationContext.of(laterMs, TOPOLOGY, LANE, SITES.all(), allowances, positions)),
            true),
        laterMs);
    takeTurns();
    shard.tick();
    takeTurns();

    assertThat(shard.stats().waitOf("busy")).isEqualTo(new Wait(Wait.Cause.ANSWERS, 74_000));
  }

  private static List<Statement.OfKey> claims(int level) {
    return IntStream.range(0, 20_000)
        .<Statement.OfKey>mapToObj(
            key -> new Statement.Claim(0, "+" + key, Statement.ALL_RULES, 0, level))
        .toList();
  }

  private int takeTurns() {
    int taken = 0;
    for (; !turns.isEmpty(); taken++) {
      turns.remove().run();
    }
    return taken;
  }

  private ShardBatch batch(boolean hearsSecond, List<Statement.OfKey> fromFirst) {
    return batch(hearsSecond, fromFirst, true);
  }

  private ShardBatch batch(boolean hearsSecond, List<Statement.OfKey> fromFirst, boolean moved) {
    List<SitePosition> positions = List.of(position(true), position(hearsSecond));
    return new ShardBatch(
        List.of(news(fromFirst)),
        IntList.of(),
        new ShardBatch.Sites(positions, hearsSecond ? List.of() : List.of(SECOND), Shards.NONE),
        List.of(EvaluationContext.of(NOW_MS, TOPOLOGY, LANE, SITES.all(), allowances, positions)),
        moved);
  }

  private void acquire(ShardBatch first) {
    shard.acquire(new Command.Checkpoint(Shards.only(0), 0, Map.of(), List.of()), first);
  }

  private static ShardBatch.Statements news(List<Statement.OfKey> statements) {
    return new ShardBatch.Statements(FIRST, ShardBatch.Kind.NEWS, false, 0, statements);
  }

  private static SitePosition position(boolean heard) {
    return new SitePosition(
        heard,
        TOPOLOGY.beatOf(NOW_MS),
        Shards.NONE,
        Shards.NONE,
        Time.MIN_TIME,
        Time.MIN_TIME,
        Time.MIN_TIME);
  }

  @Override
  public void execute(Runnable turn) {
    turns.add(turn);
  }

  @Override
  public void executeCostly(int level, String rule, CostlyTask task) {
    throw new AssertionError("no key is costly");
  }
}
