package dev.insitu.lab.promises.isolation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.lab.promises.Stage;
import dev.insitu.lab.simulator.CoordinatorMachine;
import dev.insitu.protocol.clock.Time;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import dev.insitu.protocol.message.PendingWindow;
import dev.insitu.rules.Event;
import dev.insitu.rules.Value;
import dev.insitu.site.log.Batch;
import dev.insitu.site.log.BatchCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Verdicts that are worked out in the background, while the rules of their lane change. */
class CostlyVerdictTest {
  private static final String STREAM =
      "CREATE STREAM calls (caller TEXT, premium UNCERTAIN BOOLEAN, seconds INT);";
  private static final String RULE =
      "CREATE RULE %s ON calls PARTITION BY caller WITHIN 1 MINUTE WHERE premium HAVING %s;";

  /** A window of 600 calls at 0.5 has a probability of 0.804, and one more call lifts it over. */
  private static final String ON_THE_EDGE = "COUNT(*) >= 290 WITH PROBABILITY >= ";

  /** Its table has a cell for every sum, and {@link #longCalls} make a narrow hit. */
  private static final String LARGE_SUM = "SUM(seconds) > 8000000 WITH PROBABILITY >= 0.527";

  @Test
  void aLateBatchAcrossAReplacementIsEvaluatedUnderBothVersions() {
    Stage stage = new Stage(STREAM + RULE.formatted("crowd", ON_THE_EDGE + 0.81));
    put(stage, RULE.formatted("crowd", ON_THE_EDGE + 0.8101));
    stage.pass(60_000);
    long startMs = stage.active().nowMs() - 200_000;
    List<Event> calls = new ArrayList<>();
    IntStream.range(0, 1_800).forEach(i -> calls.add(call(startMs + 100L * i, 1)));
    calls.add(call(startMs + 170_000, 1));
    save(stage, calls);
    stage.pass(10_000);

    assertThat(stage.alerts()).isNotEmpty().allMatch(alert -> alert.version() == 2);
    assertThat(stage.alerts().get(0).endMs()).isEqualTo(startMs + 170_000);
  }

  @Test
  void editingOneRuleDoesNotRestartTheVerdictOfAnother() {
    Stage stage = new Stage(STREAM + RULE.formatted("heavy", LARGE_SUM));
    save(stage, longCalls(stage));
    for (int edit = 0; edit < 100 && stage.alerts().isEmpty(); edit++) {
      put(
          stage,
          RULE.formatted("other", "COUNT(*) > %d WITH PROBABILITY >= 0.9".formatted(1_000 + edit)));
      stage.pass(100);
    }
    assertThat(stage.active().coordinator().alertLog().ruleSet().named()).hasSize(2);
    assertThat(stage.alerts()).extracting(Command.Alert::rule).containsExactly("heavy");
  }

  @Test
  void heldWindowsThatAreTooCostlyToListShowAsEvaluating() {
    Stage stage = new Stage(STREAM + RULE.formatted("heavy", LARGE_SUM + " WAIT FOR ALL SITES"));
    stage.cut("s1");
    save(stage, longCalls(stage));
    stage.pass(30_000);

    assertThat(stage.pending(stage.active(), 10))
        .singleElement()
        .matches(window -> window.evaluating() && window.waitingFor().equals(List.of("s1")));
  }

  /** A pending verdict shows that the work has left the shard's turn. */
  @Test
  void aSmallWindowThatIsCostlyToRuleOutIsEvaluatedInTheBackground() {
    Stage stage = new Stage(STREAM + RULE.formatted("heavy", LARGE_SUM.replace("527", "528")));
    save(stage, longCalls(stage));
    List<PendingWindow> seen = new ArrayList<>();
    for (int look = 0; look < 30; look++) {
      CoordinatorMachine machine = stage.active();
      machine
          .coordinator()
          .pending("", PendingWindow.Cursor.START, 10, machine.nowMs())
          .thenAccept(seen::addAll);
      stage.pass(100);
    }
    assertThat(seen).anyMatch(PendingWindow::evaluating);
    assertThat(stage.alerts()).isEmpty();
  }

  @Test
  void twoCostlyRulesOnOneKeyComeToRest() {
    Stage stage =
        new Stage(
            STREAM
                + RULE.formatted("one", "SUM(seconds) > 8000000 WITH PROBABILITY >= 0.528")
                + RULE.formatted("two", "SUM(seconds) > 8000001 WITH PROBABILITY >= 0.528"));
    save(stage, longCalls(stage));
    stage.pass(1_000);
    save(stage, List.of(call(stage.active().nowMs(), 1)));
    stage.pass(15_000);

    assertThat(stage.alerts()).isEmpty();
    assertThat(evaluating(stage)).isEmpty();
  }

  @Test
  void aDeletedRuleStillGivesAVerdictThatTakesSeconds() {
    Stage stage = new Stage(STREAM + RULE.formatted("heavy", LARGE_SUM));
    save(stage, longCalls(stage));
    append(stage, new Command.DeleteRule("heavy", stage.active().nowMs() + 2_000));
    stage.pass(10_000);
    assertThat(stage.alerts()).extracting(Command.Alert::rule).containsExactly("heavy");
  }

  @Test
  void aDeletedRuleStillGivesAVerdictThatTakesMinutes() {
    Stage stage = new Stage(STREAM + RULE.formatted("heavy", LARGE_SUM));
    stage.world.coordinators.forEach(machine -> machine.backgroundSlowdown = 100);
    save(stage, longCalls(stage));
    append(stage, new Command.DeleteRule("heavy", stage.active().nowMs() + 2_000));
    stage.pass(20_000);
    assertThat(stage.alerts()).isEmpty();
    stage.pass(600_000);

    assertThat(stage.gaps()).isEmpty();
    assertThat(stage.alerts()).extracting(Command.Alert::rule).containsExactly("heavy");
  }

  @Test
  @Tag("slow")
  void aGapStandsForAVerdictOfADeletedRuleThatExpiresFirst() {
    Stage stage = new Stage(STREAM + RULE.formatted("heavy", LARGE_SUM));
    stage.world.coordinators.forEach(machine -> machine.backgroundSlowdown = 100_000);
    stage.pass(300_000);
    long endMs = stage.active().nowMs();
    save(stage, longCalls(stage));
    append(stage, new Command.DeleteRule("heavy", endMs + 2_000));
    stage.pass(Time.LATEST_MS);
    assertThat(stage.gaps()).isEmpty();
    stage.pass(20_000);

    assertThat(evaluating(stage)).isEmpty();
    assertThat(stage.alerts()).isEmpty();
    assertThat(stage.gaps())
        .singleElement()
        .satisfies(
            gap -> {
              assertThat(gap.site()).isEqualTo("s0");
              assertThat(gap.fromMs()).isBetween(endMs - 180_000, endMs);
              assertThat(gap.untilMs()).isEqualTo(endMs + 2_000);
            });
  }

  private static List<PendingWindow> evaluating(Stage stage) {
    List<PendingWindow> seen = new ArrayList<>();
    for (int look = 0; look < 3; look++) {
      seen.addAll(stage.pending(stage.active(), 10));
    }
    return seen;
  }

  /** Their mean is a little over 8,000,000 seconds. */
  private static List<Event> longCalls(Stage stage) {
    long nowMs = stage.active().nowMs();
    return IntStream.range(0, 200).mapToObj(i -> call(nowMs, 79_910 + i)).toList();
  }

  private static Event call(long timeMs, int seconds) {
    return new Event(
        timeMs, "s0", List.of(new Value.Text("+1"), new Value.Chance(0.5), new Value.Int(seconds)));
  }

  private static void save(Stage stage, List<Event> calls) {
    Batch batch = new Batch(stage.world.script.streams().get(0), null, 0, calls);
    stage.world.sites.get("s0").get(0).save(BatchCodec.encode(batch));
  }

  private static void put(Stage stage, String rule) {
    append(stage, new Command.PutRule(rule, stage.active().nowMs()));
  }

  private static void append(Stage stage, Command command) {
    stage.world.alertLog.append(stage.active(), CommandCodec.encode(List.of(command)));
  }
}
