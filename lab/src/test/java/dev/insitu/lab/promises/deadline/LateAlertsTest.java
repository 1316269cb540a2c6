package dev.insitu.lab.promises.deadline;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.coordinator.work.PieceLimits;
import dev.insitu.lab.history.Violation;
import dev.insitu.lab.promises.Stage;
import dev.insitu.lab.simulator.Hardware;
import dev.insitu.lab.simulator.Machine;
import dev.insitu.lab.simulator.Ordeal;
import dev.insitu.lab.simulator.PlannedFault;
import dev.insitu.lab.simulator.PlannedFault.Action;
import dev.insitu.lab.simulator.RecoveryRun;
import dev.insitu.lab.traffic.Scenario;
import dev.insitu.lab.traffic.TrafficSpec;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import dev.insitu.rules.Script;
import dev.insitu.testing.KnownBug;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Known cases in which an alert is right, but comes after its deadline. */
class LateAlertsTest {
  private static final String BUSY = Stage.RULES.substring(Stage.RULES.indexOf("CREATE RULE"));

  private final Stage stage = new Stage(Stage.RULES);

  @Test
  void aSiteThatMissedANewRuleDelaysNoneOfItsMatchesElsewhere() {
    stage.save("s0", phones(20_000), 0, nowMs());
    stage.pass(60_000);
    stage.cut("s0");
    stage.pass(5_000);
    Command put =
        new Command.PutRule(
            BUSY.replace("busy", "added").replace("WHERE premium", "WHERE NOT premium"), nowMs());
    stage.world.alertLog.append(stage.active(), CommandCodec.encode(List.of(put)));
    stage.pass(10_000);
    stage.world.sites.get("s0").forEach(member -> member.site().admission().setMostRulePace(200));
    stage.heal("s0");
    stage.pass(4_000);
    stage.call("s1", 2, 0);
    stage.pass(2_000);

    assertThat(stage.alerts()).hasSize(1);
  }

  @Test
  @Tag("slow")
  void matchesThatWaitedForASiteComeWithinFiveSecondsOfItsReturnAfterATakeover()
      throws IOException {
    assertOnTime(
        90_000,
        new PlannedFault(Action.CUT, "s3", 15_000, 55_000),
        new PlannedFault(Action.KILL, "active-location", 60_000, 55_000));
  }

  @Test
  @Tag("slow")
  void theMatchesOfALongOutageOfAllCoordinatorsComeSoonAfterIt() throws IOException {
    assertOnTime(120_000, new PlannedFault(Action.KILL, "all-coordinators", 15_000, 55_000));
  }

  /** An absent site had sent two calls for a join, and only a column added since rules them out. */
  @Test
  void noMatchWaitsForEventsThatANewColumnShowsToBeIrrelevant() {
    assertOnTime(new Ordeal(970_000_000_634L, false, null).run().verdict().violations());
  }

  @Test
  void aSiteWhoseWallClocksHaveDriftedApartSettlesTheTimeAtOnce() {
    assertOnTime(new Ordeal(970_000_000_620L, false, null).run().verdict().violations());
  }

  /** They come without what an alert shows of them. */
  @Test
  void aKeysLateMatchesUnderQuietTakeNoRoundTripEach() {
    String rules =
        Stage.RULES
            .replace("10 MINUTES", "1 SECOND")
            .replace(">= 2", ">= 5")
            .replace("0.6;", "0.6 QUIET 5 SECONDS;");
    Stage quiet = new Stage(rules);
    long nowMs = quiet.active().nowMs();
    for (int match = 0; match < 100; match++) {
      quiet.call("s0", 5, 1, nowMs - 10_000L * match);
    }

    assertAlertedWithin(quiet, 2_000, 100);
  }

  /** Each site's leader dies in turn, and then the active coordinator, at various paces. */
  @Test
  @ExpectedToFail(
      value = "The delays of faults that overlap add up.",
      withExceptions = KnownBug.class)
  void noAlertIsLateWhenFaultsStrikeTogether() {
    List<Integer> lateAtMs = new ArrayList<>();
    for (int apartMs = 400; apartMs <= 600; apartMs += 10) {
      Stage struck = new Stage(Stage.RULES);
      struck.pass(2_000);
      struck.call("s0", 1, 0.9);
      struck.call("s1", 1, 0.9);
      struck.pass(20);
      for (String site : List.of("s0", "s1", "s2")) {
        struck.world.sites.get(site).get(0).log.leader().kill();
        struck.pass(apartMs);
      }
      struck.active().kill();
      struck.pass(2_000 - 3 * apartMs);
      if (struck.alerts().isEmpty()) {
        lateAtMs.add(apartMs);
      }
      struck.pass(20_000);
      if (struck.alerts().size() != 1) {
        throw new IllegalStateException("the alert is lost or double: " + struck.alerts());
      }
    }

    KnownBug.breaks(() -> assertThat(lateAtMs).as("how far apart the faults were").isEmpty());
  }

  @Test
  @ExpectedToFail(
      value = "One key's windows are worked off in turn.",
      withExceptions = KnownBug.class)
  void aBusyKeysHeldWindowsComeWithinFiveSecondsOfTheReturn() {
    assertOnTime(new Ordeal(1_008_000_500, true, null).run().verdict().violations());
  }

  @Test
  @ExpectedToFail(
      value = "A site's reports are read in order, so a match waits for all that came before it.",
      withExceptions = KnownBug.class)
  void aMatchBehindABacklogOfLongValuesComesWithinFiveSecondsOfTheReturn() {
    stage.cut("s0");
    for (int second = 0; second < 40; second++) {
      stage.save("s0", longKeys(second, 32), 0.9, nowMs());
      stage.pass(1_000);
    }
    stage.call("s0", 2, 0.9);
    stage.pass(1_000);
    stage.heal("s0");

    assertAlertedWithin(stage, 5_000, 1);
  }

  @Test
  void aBurstOfLongValuesDelaysNoMatchElsewhere() {
    stage.save("s0", longKeys(0, 450), 0.9, nowMs());
    stage.call("s1", 2, 0.9);

    assertAlertedWithin(stage, 2_000, 1);
  }

  @Test
  @ExpectedToFail(
      value = "Each tiny page of a replay takes a round trip. No real coordinator has such limits.",
      withExceptions = KnownBug.class)
  void coordinatorsThatWorkInTinyPiecesCatchUpWithinFiveSeconds() {
    PieceLimits tiny = new PieceLimits(1, 8, 1, 256);
    Stage cramped = new Stage(Stage.RULES, 1, world -> world.pieceLimits = tiny);
    long timeMs = cramped.active().nowMs();
    cramped.world.coordinators.forEach(Machine::kill);
    cramped.save("s0", phones(300), 0.9, timeMs);
    cramped.save("s1", phones(300), 0.9, timeMs);
    cramped.pass(10_000);
    cramped.world.coordinators.forEach(Machine::start);

    assertAlertedWithin(cramped, 5_000, 300);
  }

  @Test
  @Tag("slow")
  void theOrdealIsOnTimeAroundASiteThatIsCutOutward() {
    assertOnTime(new Ordeal(1_000_049_009, true, null).run().verdict().violations());
  }

  @Test
  @Tag("slow")
  void theOrdealIsOnTimeWhileASiteFlapsAndALocationIsCutOff() {
    assertOnTime(new Ordeal(1_000_049_009, false, null).run().verdict().violations());
  }

  @Test
  @Tag("slow")
  void theOrdealIsOnTimeWhileASiteFlapsAndACoordinatorIsPaused() {
    assertThat(new Ordeal(970_000_007_709L, false, null).run().verdict().violations()).isEmpty();
  }

  @Test
  @Tag("slow")
  @ExpectedToFail(
      value = "It is late only under its tiny limits, which no real coordinator has.",
      withExceptions = KnownBug.class)
  void theOrdealIsOnTimeInTinyPiecesWhileFaultsOverlap() {
    assertOnTime(new Ordeal(970_000_007_703L, false, null).run().verdict().violations());
  }

  @Test
  @Tag("slow")
  void theOrdealIsOnTimeInTinyPiecesWhileFaultsBeginApart() {
    assertOnTime(new Ordeal(970_000_007_703L, true, null).run().verdict().violations());
  }

  @Test
  @Tag("slow")
  void theOrdealIsOnTimeInTinyPiecesAfterACoordinatorIsAdded() {
    assertOnTime(new Ordeal(970_052_000_006L, true, null).run().verdict().violations());
  }

  @Test
  @Tag("slow")
  void theOrdealIsOnTimeInTinyPiecesWhileACoordinatorIsRemoved() {
    assertOnTime(new Ordeal(970_052_000_007L, true, null).run().verdict().violations());
  }

  /** A lost or double alert is not expected, and so fails the test. */
  private static void assertAlertedWithin(Stage stage, long spanMs, int matches) {
    stage.pass(spanMs);
    int inTime = stage.alerts().size();
    stage.pass(60_000);
    if (stage.alerts().size() != matches) {
      throw new IllegalStateException("there are " + stage.alerts().size() + " alerts");
    }
    KnownBug.breaks(() -> assertThat(inTime).isEqualTo(matches));
  }

  /** Each has about a thousand characters, which can't be compressed much. */
  private static List<String> longKeys(long seed, int count) {
    Random random = new Random(seed);
    return IntStream.range(0, count)
        .mapToObj(i -> new BigInteger(5_000, random).toString(36))
        .toList();
  }

  /** A storm on slow coordinators. */
  private static void assertOnTime(long spanMs, PlannedFault... faults) throws IOException {
    TrafficSpec traffic =
        TrafficSpec.of(Scenario.MIXED, 1, 4, 16_000, spanMs)
            .withOnset(0, 1)
            .withFraudsPerMinute(120, 1_000);
    RecoveryRun.Settings settings =
        new RecoveryRun.Settings(
            Script.parse(Files.readString(Path.of("../examples/rules.sql"))),
            List.of(traffic),
            50,
            6,
            new Hardware(1, 10, List.of(60, 90, 120), 4, 100, false),
            Long.MAX_VALUE,
            List.of(faults),
            List.of(),
            true);
    assertOnTime(new RecoveryRun(settings).run(1, step -> {}).violations());
  }

  /** Anything worse than lateness is not expected, and so fails the test. */
  private static void assertOnTime(List<Violation> violations) {
    if (violations.stream().anyMatch(it -> it.kind() != Violation.Kind.LATE)) {
      throw new IllegalStateException("other promises are broken too: " + violations);
    }
    KnownBug.breaks(() -> assertThat(violations).isEmpty());
  }

  @Test
  void aSiteWhoseLineIsBusyIsNotNamedAsUnheard() {
    Random random = new Random(1);
    List<String> keys =
        IntStream.range(0, 20_000).mapToObj(i -> new BigInteger(512, random).toString(36)).toList();
    stage.save("s0", keys, 0.9, nowMs());
    for (int turn = 0; turn < 200; turn++) {
      stage.pass(100);
      assertThat(stage.active().coordinator().unreachable()).isEmpty();
    }
  }

  private static List<String> phones(int count) {
    return IntStream.range(0, count).mapToObj(i -> "+3859" + (1_000_000 + 7919L * i)).toList();
  }

  private long nowMs() {
    return stage.active().nowMs();
  }
}
