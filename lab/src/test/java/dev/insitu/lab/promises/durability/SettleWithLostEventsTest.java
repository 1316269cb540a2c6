package dev.insitu.lab.promises.durability;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.lab.promises.Stage;
import dev.insitu.lab.simulator.Machine;
import dev.insitu.lab.simulator.SiteMachine;
import dev.insitu.protocol.cluster.SiteList;
import dev.insitu.protocol.cluster.Topology;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.KeyStatus;
import dev.insitu.testing.KnownBug;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.junitpioneer.jupiter.cartesian.CartesianTest;

/** Two dear calls at s0 match, unless a cheap one at s2 lies between. Then s2's events are lost. */
class SettleWithLostEventsTest {
  private static final String RULES =
      """
      CREATE STREAM calls (caller TEXT, premium UNCERTAIN BOOLEAN);
      CREATE RULE r ON calls %s PARTITION BY caller WITHIN 1 MINUTE %s
      WITH PROBABILITY >= 0.7 SETTLE %d SECONDS;""";
  private static final String UPPER_BOUND =
      "HAVING COUNT(*) = 2 AND COUNT(*) FILTER (WHERE premium) >= 2";
  private static final String ABSENCE =
      "PATTERN (a NOT cheap b) DEFINE a AS premium, cheap AS NOT premium, b AS premium";
  private static final String STRICT = "STRICT PATTERN (a b) DEFINE a AS premium, b AS premium";

  enum Loss {
    ACCEPTED,
    REMOVAL
  }

  @CartesianTest
  void aWindowThatMayLackThemGetsAGapAndNoAlert(
      @CartesianTest.Enum Loss loss,
      @CartesianTest.Values(strings = {UPPER_BOUND, ABSENCE, STRICT}) String body,
      @CartesianTest.Values(ints = {2, 15}) int settleSeconds) {
    Stage stage = new Stage(RULES.formatted("", body, settleSeconds));
    long endMs = callAndLose(stage, loss);
    CompletableFuture<KeyStatus> status =
        stage.active().coordinator().keyStatus("r", "+1", stage.active().nowMs());
    stage.pass(60_000);
    long laterMs = callTwice(stage);
    stage.pass(20_000);

    assertThat(stage.alerts()).extracting(Command.Alert::endMs).containsExactly(laterMs);
    assertThat(stage.gaps())
        .singleElement()
        .matches(gap -> gap.site().equals("s2") && gap.fromMs() <= endMs && endMs <= gap.untilMs());
    assertThat(status)
        .isCompletedWithValueMatching(it -> it.verdict() == KeyStatus.Verdict.PENDING);
  }

  @ParameterizedTest
  @EnumSource
  void aRuleThatDoesNotCoverTheSiteGoesOn(Loss loss) {
    Stage stage = new Stage(RULES.formatted("AT SITES (s0, s1)", UPPER_BOUND, 15));
    long endMs = callAndLose(stage, loss);

    assertThat(stage.alerts()).extracting(Command.Alert::endMs).containsExactly(endMs);
  }

  @ParameterizedTest
  @EnumSource
  void aRuleThatCountsOnlyLaterEventsLacksNothing(Loss loss) {
    Stage stage = new Stage(RULES.formatted("", UPPER_BOUND, 2));
    callAndLose(stage, loss);
    String rule =
        "CREATE RULE fresh ON calls PARTITION BY caller WITHIN 30 DAYS FROM NOW HAVING COUNT(*) = 2 SETTLE 1 SECOND;";
    Command put = new Command.PutRule(rule, stage.active().nowMs());
    stage.world.alertLog.append(stage.active(), CommandCodec.encode(List.of(put)));
    stage.pass(15_000);
    long endMs = callTwice(stage);
    stage.pass(5_000);

    assertThat(stage.alerts())
        .singleElement()
        .matches(alert -> alert.endMs() == endMs && alert.unheard().isEmpty());
    assertThat(stage.gaps()).hasSize(1);
  }

  @ParameterizedTest
  @EnumSource
  void withoutSettleNoKeyIsClearUntilItsWindowBeginsAfterTheLoss(Loss loss) {
    Stage stage =
        new Stage(RULES.formatted("", "HAVING COUNT(*) >= 3", 2).replace("SETTLE 2 SECONDS", ""));
    callAndLose(stage, loss);
    assertThat(verdictOfAnIdleKey(stage)).isEqualTo(KeyStatus.Verdict.PENDING);

    stage.pass(125_000);
    assertThat(verdictOfAnIdleKey(stage)).isEqualTo(KeyStatus.Verdict.CLEAR);
  }

  private static KeyStatus.Verdict verdictOfAnIdleKey(Stage stage) {
    CompletableFuture<KeyStatus> status =
        stage.active().coordinator().keyStatus("r", "+2", stage.active().nowMs());
    stage.pass(3_000);
    assertThat(status).isCompleted();
    return status.join().verdict();
  }

  @Test
  void aLostEventThatWasDatedAheadMakesNoMatch() {
    assertThat(alertsAroundALostEventAhead(false, false)).isEmpty();
  }

  @Test
  void norDoesOneThatItsSiteSavedWhileCutOffIfItHadBeenSentSuchEventsBefore() {
    assertThat(alertsAroundALostEventAhead(true, true)).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "No trace of such an event has left its site.",
      withExceptions = KnownBug.class)
  void norIfItWasTheFirst() {
    List<Command.Alert> alerts = alertsAroundALostEventAhead(false, true);

    KnownBug.breaks(() -> assertThat(alerts).isEmpty());
  }

  /** It also checks that the windows which begin a minute after the loss are judged again. */
  private static List<Command.Alert> alertsAroundALostEventAhead(
      boolean hadEarlierOne, boolean isCutOff) {
    Stage stage = new Stage(RULES.formatted("", ABSENCE, 2).replace("1 MINUTE", "5 SECONDS"));
    stage.pass(5_000);
    if (hadEarlierOne) {
      stage.save("s2", List.of("+2"), 0, stage.active().nowMs() + 2_000);
      stage.pass(5_000);
    }
    if (isCutOff) {
      stage.cut("s2");
    }
    List<SiteMachine> members = stage.world.sites.get("s2");
    int copy = members.get(0).log.length();
    long aheadMs = stage.active().nowMs() + 50_000;
    stage.call("s2", 1, 0, aheadMs);
    stage.pass(100);
    members.forEach(Machine::kill);
    members.get(0).log.forceRestore(copy);
    members.forEach(Machine::start);
    if (isCutOff) {
      stage.heal("s2");
    }
    stage.pass(50_000);
    stage.call("s0", 1, 1, aheadMs - 1);
    stage.call("s0", 1, 1, aheadMs + 1);
    stage.pass(20_000);
    List<Command.Alert> alerts = stage.alerts();
    long laterMs = callTwice(stage);
    stage.pass(5_000);

    assertThat(stage.gaps()).anyMatch(gap -> gap.site().equals("s2") && gap.untilMs() > aheadMs);
    assertThat(stage.alerts()).anyMatch(alert -> alert.endMs() == laterMs);
    return alerts;
  }

  private static long callAndLose(Stage stage, Loss loss) {
    stage.pass(5_000);
    List<SiteMachine> members = stage.world.sites.get("s2");
    int copy = members.get(0).log.length();
    long endMs = callTwice(stage);
    stage.call("s2", 1, 0, endMs - 1);
    stage.pass(5_000);
    if (loss == Loss.ACCEPTED) {
      members.forEach(Machine::kill);
      members.get(0).log.forceRestore(copy);
      members.forEach(Machine::start);
    } else {
      Topology all = stage.world.topology;
      Topology rest = all.with(new SiteList(all.sites().subList(0, 2), all.roster().seats()));
      stage.world.coordinators.forEach(machine -> machine.topology = rest);
      stage.restartCoordinators();
    }
    stage.pass(15_000);
    return endMs;
  }

  private static long callTwice(Stage stage) {
    long endMs = stage.active().nowMs();
    stage.call("s0", 1, 1, endMs - 2);
    stage.call("s0", 1, 1, endMs);
    return endMs;
  }
}
