package dev.insitu.lab.promises.rules;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.insitu.alertlog.RuleStatus;
import dev.insitu.lab.promises.Stage;
import dev.insitu.lab.simulator.CoordinatorMachine;
import dev.insitu.lab.simulator.Machine;
import dev.insitu.protocol.catalog.Plan;
import dev.insitu.protocol.cluster.FeatureLevel;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import dev.insitu.rules.Script;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Long lanes, whose events outlive the sites' logs. */
@Tag("slow")
class WindowsOfDaysTest {
  private static final long MINUTE = 60_000;
  private static final String STREAM =
      "CREATE STREAM calls (caller TEXT, premium UNCERTAIN BOOLEAN);";
  private static final String RULE =
      "CREATE RULE slow ON calls PARTITION BY caller WITHIN %s WHERE %s HAVING COUNT(*) >= %d WITH PROBABILITY >= 0.6;";

  private Stage stage;

  @Test
  void aMatchHasTheEventsThatTheLogsHaveDroppedThoughEverythingRestarts() {
    stage = new Stage(STREAM + rule("30 DAYS", 3));
    stage.call("s0", 1, 0.9);
    stage.call("s1", 1, 0.9);
    stage.call("s2", 1, 0.001);
    outliveTheLogs();
    stage.world.machines().forEach(Machine::kill);
    stage.world.machines().forEach(Machine::start);
    stage.pass(MINUTE);

    stage.call("s2", 1, 0.9);
    stage.pass(2_000);

    assertThat(stage.alerts())
        .singleElement()
        .satisfies(
            alert -> {
              assertThat(alert.probability()).isCloseTo(0.729 + 0.243 * 0.001, within(1e-12));
              assertThat(alert.summary().countsFromMs()).isNegative();
            });
    assertThat(stage.gaps()).isEmpty();
  }

  @Test
  void anOldEventHoldsItsWindowsWhileItsSiteIsCutOff() {
    stage = new Stage(STREAM + rule("30 DAYS", 2));
    stage.call("s0", 1, 0.9);
    outliveTheLogs();
    stage.cut("s0");
    stage.restartCoordinators();
    stage.pass(MINUTE);

    stage.call("s1", 2, 0.9);
    stage.pass(10_000);
    assertThat(stage.alerts()).isEmpty();
    assertThat(stage.pending(stage.active(), 10)).hasSize(1);

    stage.heal("s0");
    stage.pass(10_000);
    assertThat(stage.alerts())
        .singleElement()
        .satisfies(alert -> assertThat(alert.probability()).isCloseTo(0.972, within(1e-12)));
  }

  @Test
  void onlyRelevantEventsAreArchivedAndOnlyUntilTheyExpire() {
    stage = new Stage(STREAM + rule("61 MINUTES", 1000));
    stage.call("s0", 100, 0);
    stage.pass(MINUTE);
    int emptyRows = archiveRows();
    assertThat(emptyRows).isLessThan(5);

    stage.call("s0", 100, 0.5);
    outliveTheLogs();
    assertThat(archiveRows()).isGreaterThan(200);

    stage.pass(50 * MINUTE);
    assertThat(archiveRows()).isLessThanOrEqualTo(emptyRows + 1);
  }

  @Test
  void aRuleThatNeedsExpiredEventsIsRefusedUnlessItCountsFromNow() {
    stage = new Stage(Stage.RULES);
    stage.call("s0", 1, 0.9);
    outliveTheLogs();

    put(rule("7 DAYS", 3));
    assertThat(status().refusal()).startsWith(Command.RefuseRule.LACKS_EVENTS).contains("FROM NOW");
    assertThat(stage.active().coordinator().alertLog().catalog().wantedWindowMs()).isZero();

    stage.call("s0", 1, 1);
    stage.pass(11 * MINUTE);
    long putMs = put(rule("7 DAYS FROM NOW", 2));
    assertThat(status().live().countsFromMs()).isEqualTo(putMs);
    // It is dated before the put, but saved after it.
    stage.call("s1", 1, 0.9, putMs - 30 * MINUTE);
    stage.call("s2", 1, 0.9);
    stage.pass(2_000);

    assertThat(stage.alerts())
        .singleElement()
        .satisfies(
            alert -> {
              assertThat(alert.probability()).isCloseTo(0.81, within(1e-12));
              assertThat(alert.summary().countsFromMs()).isEqualTo(putMs);
            });
  }

  @Test
  void aVersionThatNeedsNoOtherEventsKeepsTheInstant() {
    stage = new Stage(Stage.RULES);
    long putMs = put(rule("7 DAYS FROM NOW", 5));
    stage.call("s0", 1, 0.9);
    outliveTheLogs();

    put(RULE.formatted("8 DAYS FROM NOW", "premium AND caller <> '+2'", 2));
    assertThat(status().live().countsFromMs()).isEqualTo(putMs);
    stage.call("s1", 1, 0.9);
    stage.pass(2_000);
    assertThat(stage.alerts()).extracting(Command.Alert::version).containsExactly(2);

    long widenedMs = put(RULE.formatted("8 DAYS FROM NOW", "premium OR caller = '+2'", 2));
    assertThat(status().live().countsFromMs()).isEqualTo(widenedMs);
  }

  @Test
  void aRetunedRuleFindsItsEventsButOneWithAnotherWhereDoesNot() {
    stage = new Stage(STREAM + rule("30 DAYS", 1000));
    stage.call("s0", 1, 0.9);
    outliveTheLogs();

    put(RULE.formatted("30 DAYS", "NOT premium", 2));
    assertThat(status().refusal()).startsWith(Command.RefuseRule.LACKS_EVENTS);
    put(rule("31 DAYS", 2));
    stage.call("s1", 1, 0.9);
    stage.pass(2_000);

    assertThat(stage.alerts()).extracting(Command.Alert::version).containsExactly(3);
  }

  @Test
  void archivesOutliveTheLossOfTheAlertLog() {
    stage = new Stage(Stage.RULES);
    long putMs = put(rule("7 DAYS FROM NOW", 2));
    stage.call("s0", 1, 0.9);
    outliveTheLogs();
    stage.restoreLog(0);
    stage.pass(2 * MINUTE);

    stage.call("s1", 1, 0.9);
    stage.pass(2_000);

    assertThat(stage.alerts())
        .extracting(alert -> alert.summary().countsFromMs())
        .containsExactly(putMs);
  }

  @Test
  void theArchiveOfADeletedRuleGoes() {
    stage = new Stage(Stage.RULES + rule("30 DAYS", 1000));
    stage.call("s0", 100, 0.001);
    stage.pass(MINUTE);
    append(new Command.DeleteRule("slow", stage.active().nowMs()));
    outliveTheLogs();
    stage.call("s0", 1, 0.001);
    outliveTheLogs();

    assertThat(archiveRows()).isOne();
  }

  @Test
  void aRuleOfLevel8KeepsAllEventsUntilItsSuccessorHasArchivedThem() {
    Script script = Script.parse(STREAM + rule("24 HOURS", 3));
    Command found =
        new Command.Found(
            "c0",
            1,
            Plan.ADAPTIVE,
            script.streams(),
            List.of(rule("24 HOURS", 3)),
            0,
            FeatureLevel.V8);
    stage =
        new Stage(
            STREAM + rule("24 HOURS", 3),
            1,
            world -> world.alertLog.beginWith(CommandCodec.encode(List.of(found))));
    stage.call("s0", 1, 0.9);
    stage.pass(85 * MINUTE);
    assertThat(archiveRows()).isZero();

    put(rule("24 HOURS", 2));
    outliveTheLogs();
    stage.call("s1", 1, 0.9);
    stage.pass(2_000);

    assertThat(stage.alerts()).extracting(Command.Alert::version).containsExactly(2);
  }

  private static String rule(String window, int count) {
    return RULE.formatted(window, "premium", count);
  }

  private void outliveTheLogs() {
    stage.pass(85 * MINUTE);
    assertThat(stage.world.sites.get("s0").get(0).site().heldEvents()).isZero();
  }

  private int archiveRows() {
    return stage.world.sites.get("s0").get(0).archives.size();
  }

  private long put(String text) {
    long nowMs = stage.active().nowMs();
    append(new Command.PutRule(text, nowMs));
    stage.pass(10_000);
    return nowMs;
  }

  private void append(Command command) {
    var unused = stage.world.alertLog.append(stage.active(), CommandCodec.encode(List.of(command)));
  }

  private RuleStatus status() {
    CoordinatorMachine lead = stage.active();
    return lead.coordinator().ruleStatuses(lead.nowMs()).orElseThrow().stream()
        .filter(rule -> rule.name().equals("slow"))
        .findAny()
        .orElseThrow();
  }
}
