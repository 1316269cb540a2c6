package dev.insitu.lab.promises.security;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.lab.promises.Stage;
import dev.insitu.lab.simulator.CoordinatorMachine;
import dev.insitu.lab.simulator.Machine;
import dev.insitu.lab.simulator.SiteMachine;
import dev.insitu.protocol.bounds.Steps;
import dev.insitu.protocol.bounds.WeightLevel;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.codec.link.LinkDecoder;
import dev.insitu.protocol.codec.link.LinkEncoder;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.Message;
import dev.insitu.protocol.message.PendingWindow;
import dev.insitu.protocol.message.Statement;
import dev.insitu.testing.KnownBug;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * The leader of s0 does its work, but changes what it sends to the coordinators. No coordinator may
 * fail, the log must stay sound, and matches that lie wholly at s1 and s2 must be alerted.
 */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Isolated("It has a limit in real time.")
@Tag("real-time")
class LyingLeaderTest {
  private static final String RULES =
      Stage.RULES
          + """
          CREATE RULE twice ON calls PARTITION BY caller WITHIN 5 MINUTES
          PATTERN (a b) DEFINE a AS premium, b AS premium WITH PROBABILITY >= 0.5 QUIET 1 MINUTES;
          CREATE RULE elsewhere ON calls AT SITES (s1, s2) PARTITION BY caller WITHIN 10 MINUTES
          WHERE premium HAVING COUNT(*) >= 2 WITH PROBABILITY >= 0.6;
          """;

  private static final List<String> WORDS =
      List.of("+1", "+2", "+3", "busy", "s0a", "s0b", "s1a", "c0", "c1", "c3", "nobody");

  private static final List<Forger.Field> FIELDS =
      Forger.fieldsOf(
          Message.Reports.class,
          Message.Restatements.class,
          Message.Announcement.class,
          Message.Incarnation.class,
          Message.ClosedBeat.class,
          Message.ProbeAck.class,
          Message.Ping.class,
          Message.Pong.class);

  /** So many seeds in a row change every field. */
  private static final int ROUND = 24;

  private static final long TURN_MS = 250;

  /** The longest that a site which makes no progress is waited for, and then a takeover. */
  private static final long PATIENCE_MS = 25_000;

  private Stage stage;
  private Random random;
  private Forger forger;
  private SiteMachine liar;
  private boolean forging;

  /** By key, when a match was saved at s1 and s2. */
  private final Map<String, Long> matches = new HashMap<>();

  private long takeoverMs;

  static LongStream seeds() {
    long first = Long.getLong("firstSeed", 0);
    return LongStream.range(first, first + Long.getLong("seeds", ROUND));
  }

  /** One lie can hide another, so a longer search also tries fewer at once, and other mixes. */
  @ParameterizedTest
  @MethodSource("seeds")
  @Tag("slow")
  void aFalseFieldHarmsNoOtherSite(long seed) {
    begin(seed);
    List<Forger.Field> fields =
        (seed < ROUND
                ? IntStream.iterate((int) seed, at -> at < FIELDS.size(), at -> at + ROUND)
                : random.ints(random.nextInt(1, 4), 0, FIELDS.size()))
            .mapToObj(FIELDS::get)
            .toList();
    int oneIn = random.nextBoolean() ? 1 : 5;
    boolean inventing = random.nextInt(3) == 0;
    lie(
        message ->
            (Message)
                forger.falsify(
                    message, field -> fields.contains(field) && random.nextInt(oneIn) == 0));

    play(
        () -> {
          for (int i = 0; inventing && i < 5; i++) {
            String to =
                stage.world.coordinators.get(random.nextInt(stage.world.coordinators.size())).name;
            send(to, () -> (Message) forger.any(Message.class));
            send(
                to,
                () ->
                    new Message.Relay(
                        liar.name,
                        (String) forger.any(String.class),
                        (Message) forger.any(Message.class)));
          }
        });
    check(fields + ", one in " + oneIn + (inventing ? ", inventing" : ""));
  }

  /** With an allowance, it is asked about every match. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSiteThatAnswersNoPullOrAnswersInVainIsLeftOut(boolean inVain) {
    begin(inVain ? 1 : 2);
    lieWithAnAllowance(
        limit ->
            inVain
                ? List.of(
                    new Statement.Limit(
                        limit.lane(), limit.key(), limit.rule(), 0, 0, WeightLevel.WHOLE))
                : List.of());
    saveMatch("+9");
    stage.pass(15_000);

    assertThat(delayMs("elsewhere", "+9")).isLessThan(2_000);
    assertThat(delayMs("busy", "+9")).isLessThan(15_000);
    assertThat(stage.active().coordinator().unreachable()).isSubsetOf("s0");
    lie(message -> message);
    stage.pass(40_000);
    assertThat(stage.active().coordinator().unreachable()).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "A site that claims a part in a key may be pacing its answers, and is waited for",
      withExceptions = KnownBug.class)
  void aSiteThatAnswersEachPullWithAClaimIsLeftOut() {
    begin(2);
    lieWithAnAllowance(
        limit ->
            List.of(
                new Statement.Claim(
                    limit.lane(),
                    limit.key(),
                    limit.rule(),
                    limit.fromMs(),
                    WeightLevel.UNLIMITED)));
    saveMatch("+9");
    stage.pass(PATIENCE_MS);

    assertThat(delayMs("elsewhere", "+9")).isLessThan(2_000);
    assertThat(stage.active().coordinator().unreachable()).isSubsetOf("s0");
    assertThat(stage.gaps()).isEmpty();
    KnownBug.breaks(() -> assertThat(delayMs("busy", "+9")).isLessThan(PATIENCE_MS));
  }

  private void lieWithAnAllowance(Function<Statement.Limit, List<Statement>> answer) {
    Steps some = Steps.NONE.raise(Time.MIN_TIME, Time.MAX_TIME, WeightLevel.atMost(0.1));
    lieInStatements(
        statement -> {
          if (statement instanceof Statement.Limit limit) {
            return answer.apply(limit);
          }
          return List.of(
              statement instanceof Statement.Allowance it
                  ? new Statement.Allowance(it.lane(), it.rule(), some)
                  : statement);
        });
    stage.restartCoordinators();
    stage.pass(10_000);
  }

  @Test
  void aSiteThatOpensNoRuleIsLeftOutForThem() {
    begin(1);
    lieInStatements(
        statement -> statement instanceof Statement.Allowance ? List.of() : List.of(statement));
    stage.restartCoordinators();
    stage.pass(5_000);
    saveMatch("+9");
    stage.pass(15_000);

    assertThat(delayMs("busy", "+9")).isLessThan(15_000);
  }

  /** The matches are found only by the replays of s1 and s2, and must then be looked up. */
  @ParameterizedTest
  @EnumSource(Ignored.class)
  void aSiteThatIgnoresSomeScansHoldsUpNoOtherAfterAnOutage(Ignored ignored) {
    begin(ignored.ordinal());
    stage.world.coordinators.forEach(Machine::kill);
    IntStream.range(0, 300).forEach(number -> saveMatch("+8" + number));
    stage.pass(5_000);
    stage.world.fabric.lose(
        (to, message) ->
            to.startsWith("s0")
                && (message instanceof Message.Relay relay ? relay.message() : message)
                    instanceof Message.Scan scan
                && ignored.includes(scan));
    stage.world.coordinators.forEach(Machine::start);
    stage.pass(PATIENCE_MS);

    assertThat(stage.alerts().stream().filter(alert -> !alert.rule().equals("twice")).count())
        .isEqualTo(600);
  }

  enum Ignored {
    BULK,
    BULK_BUT_LOOKUPS,
    LOOKUPS_AND_SNAPSHOTS;

    boolean includes(Message.Scan scan) {
      boolean lookup = scan.scope() == Message.Scan.Scope.LOOKUP;
      return switch (this) {
        case BULK -> !scan.isUrgent();
        case BULK_BUT_LOOKUPS -> !scan.isUrgent() && !lookup;
        case LOOKUPS_AND_SNAPSHOTS -> lookup || scan.scope().isOfSnapshot();
      };
    }
  }

  private void lieInStatements(Function<Statement, List<Statement>> change) {
    UnaryOperator<List<Statement>> all =
        given -> given.stream().map(change).flatMap(List::stream).toList();
    lie(
        message -> {
          if (message instanceof Message.Reports reports) {
            return reports.share(reports.shards(), all.apply(reports.statements()));
          }
          return message instanceof Message.Restatements restated
              ? restated.share(restated.page().shards(), all.apply(restated.statements()))
              : message;
        });
  }

  private void begin(long seed) {
    random = new Random(seed * 7919 + 1);
    stage = new Stage(RULES, 1 + random.nextInt(2), world -> world.liars.add("s0"));
    forger = new Forger(random, this::nowMs, WORDS);
    stage.pass(2_000);
    liar =
        stage.world.sites.get("s0").stream()
            .filter(it -> it.site().probeAck(nowMs()).state() != Message.ProbeAck.State.FOLLOWING)
            .findFirst()
            .orElseThrow();
  }

  private void lie(UnaryOperator<Message> change) {
    for (CoordinatorMachine coordinator : stage.world.coordinators) {
      stage.world.fabric.loseBetween(
          liar.name,
          coordinator.name,
          message -> {
            if (!forging) {
              send(coordinator.name, () -> change.apply(message));
              return true;
            }
            return false;
          });
    }
  }

  /** What no link can carry is not sent. */
  private void send(String to, Supplier<Message> forgery) {
    Message message;
    try {
      message = forgery.get();
      message =
          new LinkDecoder(Topology.DEFAULT_BEAT_MS)
              .decode(new LinkEncoder(Topology.DEFAULT_BEAT_MS).encode(message));
    } catch (RuntimeException unfit) {
      return;
    }
    forging = true;
    liar.send(to, message);
    forging = false;
  }

  private void play(Runnable inEachTurn) {
    int takeoverTurn = random.nextInt(60);
    for (int turn = 0; turn < 60 + PATIENCE_MS / TURN_MS; turn++) {
      inEachTurn.run();
      if (turn == takeoverTurn) {
        takeoverMs = nowMs();
        stage.restartCoordinators();
      }
      if (turn < 60) {
        saveCalls(turn);
      }
      stage.pass(TURN_MS);
    }
  }

  /** Light and heavy calls make s0 claim, push, be pulled and restate. */
  private void saveCalls(int turn) {
    for (String site : List.of("s0", "s0", "s1")) {
      String key = "+" + random.nextInt(1, 7);
      stage.save(
          site,
          List.of(key),
          random.nextBoolean() ? 0.02 : random.nextDouble(),
          nowMs() - random.nextInt(3) * 200_000);
    }
    if (turn % 10 == 5) {
      saveMatch("+9" + turn);
      stage.world.coordinators.get(0).coordinator().keyStatus("busy", "+1", nowMs());
      stage
          .world
          .coordinators
          .get(0)
          .coordinator()
          .pending("", PendingWindow.Cursor.START, 10, nowMs());
    }
  }

  private void saveMatch(String key) {
    stage.save("s1", List.of(key), 0.9, nowMs());
    stage.save("s2", List.of(key), 0.9, nowMs());
    matches.put(key, nowMs());
  }

  private void check(String lies) {
    for (Command.Alert alert : stage.alerts()) {
      assertThat(alert.probability()).as(lies).isBetween(0.0, 1 + 1e-9);
      assertThat(alert.endMs())
          .as(lies)
          .isBetween(alert.raisedAtMs() - Time.KEPT_MS, alert.raisedAtMs() + 2 * Time.EARLIEST_MS);
      assertThat(alert.asOfMs())
          .as(lies)
          .isBetween(alert.raisedAtMs() - Time.KEPT_MS, alert.raisedAtMs() + 1_000);
      assertThat(alert.unheard()).as(lies).isSubsetOf("s0");
    }
    for (Command.Gap gap : stage.gaps()) {
      assertThat(gap.site()).as(lies).isEqualTo("s0");
      assertThat(gap.untilMs()).as(lies).isBetween(gap.fromMs(), nowMs() + 3_600_000);
    }
    matches.forEach(
        (key, savedMs) -> {
          // After a takeover, any key must be looked up at every site that is heard.
          boolean calm = savedMs + 2_000 < takeoverMs;
          assertThat(delayMs("elsewhere", key))
              .as("elsewhere: " + lies)
              .isLessThan(calm ? 2_000 : PATIENCE_MS);
          assertThat(delayMs("busy", key)).as("busy: " + lies).isLessThan(PATIENCE_MS);
        });
  }

  private long delayMs(String rule, String key) {
    return stage.alerts().stream()
        .filter(alert -> alert.rule().equals(rule) && alert.key().equals(key))
        .mapToLong(alert -> stage.servedMs(alert) - matches.get(key))
        .reduce(Long.MAX_VALUE, Math::min);
  }

  private long nowMs() {
    return stage.world.sites.get("s1").get(0).nowMs();
  }
}
