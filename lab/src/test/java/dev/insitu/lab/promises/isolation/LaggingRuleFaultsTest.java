package dev.insitu.lab.promises.isolation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.alertlog.RuleStatus;
import dev.insitu.coordinator.work.PieceLimits;
import dev.insitu.lab.promises.Stage;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A rule lags at s0 while sites return, coordinators restart, and rules change. */
class LaggingRuleFaultsTest {
  private static final String SLIP =
      "CREATE RULE slip ON calls PARTITION BY caller WITHIN 10 MINUTES HAVING COUNT(*) >= 1;";

  private final Stage stage = new Stage(Stage.RULES);

  @Test
  void aSiteThatReturnsIsHeardThoughANewRuleLagsThere() {
    throttle(1);
    stage.cut("s0");
    stage.save("s0", phones(200), 0, nowMs());
    stage.call("s0", 2, 0.9);
    install(SLIP);

    stage.heal("s0");
    stage.pass(5_000);
    assertThat(keysOf("busy")).containsExactly("+1");
  }

  @Test
  void aSiteThatReturnsHasTimeToCatchUpOnADeletedRule() {
    stage.cut("s0");
    install(SLIP);
    stage.save("s0", phones(200), 0, nowMs());
    stage.pass(1_000);
    submit(new Command.DeleteRule("slip", nowMs()));
    stage.pass(30_000);

    throttle(40);
    stage.heal("s0");
    stage.pass(15_000);
    assertThat(stage.gaps()).isEmpty();
    assertThat(keysOf("slip")).hasSize(200);
  }

  @Test
  void aRuleLagsWhileTheVersionThatItReplacedDoes() {
    install(SLIP);
    throttle(2);
    stage.save("s0", phones(500), 0, nowMs());
    stage.pass(2_000);
    install(SLIP.replace("HAVING", "WHERE caller = 'nobody' HAVING"));
    stage.pass(70_000);

    assertThat(status("slip").live().number()).isEqualTo(2);
    assertThat(keysOf("slip")).hasSizeLessThan(500);
    assertThat(status("slip").lagMs()).isGreaterThan(60_000);
  }

  @Test
  void aRuleLagsWhileItsPullsWait() {
    install(
        "CREATE RULE slip ON calls PARTITION BY caller WITHIN 10 MINUTES WHERE premium HAVING COUNT(*) >= 1 WITH PROBABILITY >= 0.6;");
    stage.save("s0", phones(300), 0.001, nowMs());
    stage.pass(5_000);
    throttle(2);
    stage.save("s1", phones(300), 0.9, nowMs());
    stage.pass(30_000);

    assertThat(keysOf("slip")).hasSizeLessThan(200);
    assertThat(status("slip").lagMs()).isGreaterThan(20_000);

    // The next leader has no pulls until they are repeated.
    stage.world.sites.get("s0").get(0).log.leader().kill();
    assertLagsFor(15_000);
  }

  @Test
  void aRuleGoesOnLaggingWhenItsNextVersionBecomesLive() {
    install(SLIP);
    throttle(2);
    stage.save("s0", phones(500), 0, nowMs());
    stage.pass(10_000);

    submit(new Command.PutRule(SLIP.replace("HAVING", "WHERE caller = 'nobody' HAVING"), nowMs()));
    assertLagsFor(10_000);
    assertThat(status("slip").live().number()).isEqualTo(2);
  }

  @Test
  void aRuleGoesOnLaggingWhenAThirdVersionIsPutBeforeTheSecondIsLive() {
    install(SLIP);
    throttle(2);
    stage.save("s0", phones(500), 0, nowMs());
    stage.pass(10_000);
    submit(new Command.PutRule(SLIP.replace("HAVING", "WHERE caller = 'nobody' HAVING"), nowMs()));
    while (stage.active().coordinator().alertLog().ruleSet().named().get("slip").current().version()
        < 2) {
      stage.pass(100);
    }
    submit(new Command.PutRule(SLIP.replace("HAVING", "WHERE caller = 'other' HAVING"), nowMs()));

    assertLagsFor(3_000);
  }

  @Test
  @Tag("slow")
  void aMatchThatExpiresBehindOneSiteWhileAnotherComesAndGoesGetsAGap() {
    install(SLIP.replace(";", " WAIT FOR ALL SITES;"));
    stage.pass(Time.LATEST_MS - 60_000);
    throttle(1);
    stage.save("s0", phones(1_200), 0, nowMs());
    stage.pass(2_000);
    long timeMs = nowMs() - Time.LATEST_MS + 120_000;
    stage.call("s1", 1, 0, timeMs);
    stage.pass(360_000);
    for (int round = 0; round < 30; round++) {
      stage.cut("s2");
      stage.pass(5_000);
      stage.heal("s2");
      stage.pass(5_000);
    }

    assertThat(keysOf("slip")).doesNotContain("+1");
    assertThat(stage.gaps())
        .anyMatch(
            gap -> gap.site().equals("s1") && gap.fromMs() <= timeMs && timeMs < gap.untilMs());
  }

  @Test
  void aWindowFromBeforeTheRuleGetsAGapOnlyForTheSiteThatItWaitsFor() {
    long timeMs = nowMs() - Time.LATEST_MS + 120_000;
    stage.call("s2", 1, 0.9, timeMs);
    stage.pass(2_000);
    stage.cut("s2");
    stage.pass(3_000);
    stage.call("s1", 1, 0.9, timeMs + 1);
    install(SLIP);
    throttle(1);
    stage.save("s0", phones(1_200), 0, nowMs());
    stage.pass(700_000);
    stage.heal("s2");
    stage.pass(30_000);

    assertThat(keysOf("busy")).isEmpty();
    assertThat(stage.gaps()).extracting(Command.Gap::site).containsOnly("s2");
  }

  @Test
  void aTakeoverWhileARuleLagsLeavesNoGapForTimesBeforeThatRule() {
    install(SLIP);
    throttle(1);
    stage.save("s0", phones(1_200), 0, nowMs());
    stage.pass(60_000);
    stage.call("s1", 1, 0.1, nowMs() - Time.LATEST_MS + 60_000);
    stage.pass(600_000);
    stage.restartCoordinators();
    stage.pass(30_000);

    assertThat(stage.gaps()).isEmpty();
  }

  /** With one step in a turn, the revisions that are looked at in each beat fill all of it. */
  @Test
  void revisionsThatWaitForARuleDoNotKeepItFromCatchingUp() {
    stage.world.pieceLimits = new PieceLimits(1, Integer.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE);
    stage.restartCoordinators();
    stage.pass(10_000);
    install(SLIP);
    stage.cut("s0");
    throttle(5);
    stage.pass(3_000);
    stage.call("s0", 1, 0);
    stage.save("s0", phones(500), 0, nowMs());
    stage.pass(2_000);
    for (int call = 0; call < 600; call++) {
      stage.call("s1", 1, 0, nowMs() - call);
    }
    stage.pass(10_000);
    stage.heal("s0");
    stage.pass(60_000);
    throttle(3_000);
    stage.pass(60_000);

    assertThat(keysOf("slip")).containsAll(phones(500));
    assertThat(status("slip").lagMs()).isZero();
  }

  /** The match is 58 minutes old, and at a site that keeps up. A negative delay means never. */
  @ParameterizedTest
  @ValueSource(longs = {-1, 330_000, 900_000})
  @Tag("slow")
  void aMatchThatExpiresBehindAnotherSiteGetsAGap(long restartAfterMs) {
    install(SLIP);
    stage.pass(Time.LATEST_MS - 60_000);
    throttle(1);
    stage.save("s0", phones(1_200), 0, nowMs());
    stage.pass(2_000);
    long timeMs = nowMs() - Time.LATEST_MS + 120_000;
    stage.call("s1", 1, 0, timeMs);

    if (restartAfterMs >= 0) {
      stage.pass(restartAfterMs);
      stage.restartCoordinators();
    }
    stage.pass(1_400_000);
    assertThat(keysOf("slip")).hasSize(1_200).doesNotContain("+1");
    assertThat(stage.gaps())
        .anyMatch(
            gap -> gap.site().equals("s1") && gap.fromMs() <= timeMs && timeMs < gap.untilMs());
  }

  @Test
  void itHoldsUpNoOtherRuleThatHasMovedToAnotherLane() {
    install(SLIP);
    throttle(1);
    stage.save("s0", phones(200), 0, nowMs());
    stage.pass(1_000);
    stage.call("s1", 1, 0);
    install(
        "CREATE RULE busy ON calls AT SITES (s1, s2) PARTITION BY caller WITHIN 10 MINUTES WHERE premium HAVING COUNT(*) >= 2 WITH PROBABILITY >= 0.6;");
    assertThat(status("busy").live().number()).isEqualTo(2);

    stage.call("s1", 2, 0.9);
    stage.pass(2_000);
    assertThat(keysOf("busy")).containsExactly("+1");
  }

  @Test
  void anOldRuleDoesNotLagWhenItsFilterChanges() {
    throttle(1);
    stage.save("s0", phones(200), 0.9, nowMs());
    stage.pass(1_000);
    submit(new Command.Refilter(0, 0, 0, nowMs() + 5_000));
    stage.pass(6_000);

    stage.save("s0", phones(200), 0.9, nowMs());
    stage.pass(2_000);
    assertThat(keysOf("busy")).hasSize(200);
  }

  @Test
  @Tag("slow")
  void aKeyThatWaitsForALaggingRuleGivesNoGapToAHealthySiteWhenAnotherReturnsLate() {
    stage.cut("s0");
    stage.call("s0", 1, 0.9);
    stage.pass(Time.KEPT_MS);
    stage.restartCoordinators();
    stage.pass(10_000);
    stage.world.sites.get("s2").forEach(member -> member.setMostRulePace(1e-2));
    install(SLIP);
    stage.save("s2", phones(200), 0, nowMs());
    stage.pass(5_000);
    stage.call("s1", 1, 0.9);
    stage.pass(90_000);
    stage.heal("s0");
    stage.pass(90_000);

    assertThat(stage.gaps()).extracting(Command.Gap::site).containsOnly("s0");
  }

  @Test
  void aSiteThatHasSentAllItsReportsIsNotNamedThoughANewRuleLagsThere() {
    throttle(1);
    stage.cut("s0");
    stage.save("s0", phones(200), 0, nowMs());
    install(SLIP);
    stage.heal("s0");
    stage.pass(1_000);
    stage.call("s1", 2, 0.9);
    stage.pass(5_000);

    assertThat(stage.alerts())
        .filteredOn(alert -> alert.rule().equals("busy"))
        .allMatch(alert -> alert.unheard().isEmpty());
  }

  @Test
  @Tag("slow")
  void anAbsenceThatLostNothingGetsNoGapWhileARuleLagsALittle() {
    install(SLIP);
    throttle(1);
    stage.save("s0", phones(30), 0, nowMs());
    stage.cut("s0");
    for (int round = 0; round < 240; round++) {
      int first = 20 * round;
      stage.save(
          "s0", IntStream.range(first, first + 20).mapToObj(i -> "+" + i).toList(), 0, nowMs());
      stage.pass(20_000);
      if (round == 2) {
        stage.heal("s0");
      }
    }
    assertThat(status("slip").lagMs()).isBetween(1L, Time.LATEST_MS / 2);
    assertThat(stage.gaps()).isEmpty();
  }

  /** The copy is from before the rule, or from its lag. Either way its lane is opened anew. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itsBacklogOutlivesARestoreOfTheLog(boolean copyHasRule) {
    int before = stage.world.alertLog.length();
    install(SLIP);
    throttle(5);
    stage.save("s0", phones(300), 0, nowMs());
    stage.pass(10_000);
    int during = stage.world.alertLog.length();
    install(SLIP.replace(">= 1", ">= 50"));

    stage.restoreLog(copyHasRule ? during : before);
    stage.pass(5_000);
    stage.call("s0", 2, 0.9);
    stage.pass(2_000);
    assertThat(keysOf("busy")).containsExactly("+1");
    stage.pass(150_000);
    assertThat(keysOf("slip")).containsExactlyInAnyOrderElementsOf(phones(300));
    assertThat(status("slip").lagMs()).isZero();
  }

  @Test
  void itCatchesUpThoughTheKeysThatWaitForItFillTheMemory() {
    stage.world.budgetBytes = 60_000;
    stage.restartCoordinators();
    stage.pass(5_000);
    install(SLIP.replace("10 MINUTES", "10 SECONDS"));
    throttle(1);
    stage.save("s0", phones(100), 0, nowMs());
    stage.pass(1_000);
    stage.save("s1", IntStream.range(0, 3_000).mapToObj(i -> "+" + i).toList(), 0, nowMs());
    stage.pass(20_000);

    throttle(3_000);
    stage.pass(900_000);
    assertThat(keysOf("slip")).hasSize(3_100);
    assertThat(status("slip").lagMs()).isZero();
  }

  private void assertLagsFor(long spanMs) {
    for (long passedMs = 0; passedMs < spanMs; passedMs += 100) {
      stage.pass(100);
      assertThat(status("slip").lagMs()).as("after %d ms", passedMs).isPositive();
    }
  }

  private void throttle(double pace) {
    stage.world.sites.get("s0").forEach(member -> member.setMostRulePace(pace));
  }

  private static List<String> phones(int count) {
    return IntStream.range(0, count).mapToObj(i -> "phone" + i).toList();
  }

  private List<String> keysOf(String rule) {
    return stage.alerts().stream()
        .filter(alert -> alert.rule().equals(rule))
        .map(Command.Alert::key)
        .toList();
  }

  private long nowMs() {
    return stage.active().nowMs();
  }

  private void install(String rule) {
    submit(new Command.PutRule(rule, nowMs()));
    stage.pass(5_000);
  }

  private void submit(Command command) {
    stage.world.alertLog.append(stage.active(), CommandCodec.encode(List.of(command)));
  }

  private RuleStatus status(String rule) {
    return stage.active().coordinator().ruleStatuses(nowMs()).orElseThrow().stream()
        .filter(status -> status.name().equals(rule))
        .findFirst()
        .orElseThrow();
  }
}
