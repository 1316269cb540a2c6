package dev.insitu.lab.promises.rules;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.insitu.lab.promises.Stage;
import dev.insitu.lab.simulator.ListUploads;
import dev.insitu.lab.simulator.Machine;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import dev.insitu.testing.KnownBug;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Long rules whose list gets its first entries after the sites' logs would have been trimmed. */
@Tag("slow")
class FirstFillingTest {
  private static final String STREAM =
      "CREATE STREAM calls (caller TEXT, premium UNCERTAIN BOOLEAN); CREATE LIST known;";
  private static final String RULE =
      """
      CREATE RULE %s ON calls PARTITION BY caller WITHIN %s
      WHERE premium AND caller %s LIST known HAVING COUNT(*) >= %d WITH PROBABILITY >= 0.6;""";

  @ParameterizedTest
  @CsvSource({"NOT IN, +1", "IN, +2"})
  void aRuleOfHoursKeepsItsEventsBesideOneOfDays(String test, String key) {
    Stage stage =
        new Stage(
            STREAM
                + RULE.formatted("brief", "6 HOURS", test, 3)
                + RULE.formatted("week", "7 DAYS", test, 10));
    fillAfterTwoOldCalls(stage);
    callAfter(stage, 18_500);

    assertThat(stage.alerts())
        .map(alert -> alert.rule() + alert.key())
        .containsExactly("brief" + key);
    assertThat(stage.gaps()).extracting(Command.Gap::rule).doesNotContain("brief");
  }

  @ParameterizedTest
  @CsvSource({"7 DAYS, 0", "7 DAYS, 2", "7 DAYS FROM NOW, 3"})
  void aRuleOfDaysKeepsTheEventsThatTheListDoesNotExcuse(String window, int restarts) {
    Stage stage = new Stage(STREAM + RULE.formatted("week", window, "NOT IN", 3));
    // These take several beats to select anew.
    stage.save(
        "s0",
        IntStream.range(0, 20_000).mapToObj(i -> "other" + i % 500).toList(),
        1e-6,
        stage.active().nowMs());
    fillAfterTwoOldCalls(stage);
    stage.world.sites.get("s0").subList(0, restarts).forEach(Machine::kill);
    stage.world.sites.get("s0").subList(0, restarts).forEach(Machine::start);
    callAgain(stage);

    assertThat(stage.alerts())
        .singleElement()
        .satisfies(
            alert -> {
              assertThat(alert.key()).isEqualTo("+1");
              assertThat(alert.probability()).isCloseTo(0.729, within(1e-12));
            });
    assertThat(stage.gaps()).isEmpty();
  }

  @Test
  void soDoesOneThatReadsTheColumnOnlyToLookItUp() {
    Stage stage =
        new Stage(
            STREAM
                + RULE.formatted("week", "7 DAYS", "NOT IN", 5).replace("PARTITION BY caller", ""));
    fillAfterTwoOldCalls(stage);
    stage.call("s1", 3, 1);
    stage.pass(40_000);

    assertThat(stage.alerts())
        .singleElement()
        .satisfies(alert -> assertThat(alert.probability()).isCloseTo(0.81, within(1e-12)));
    assertThat(stage.gaps()).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "While a list is empty, a rule of days archives no event that must be in it",
      withExceptions = KnownBug.class)
  void aRuleOfDaysFindsTheEventsThatTheListBringsIn() {
    Stage stage = new Stage(STREAM + RULE.formatted("week", "7 DAYS", "IN", 3));
    fillAfterTwoOldCalls(stage);
    callAgain(stage);

    assertThat(stage.gaps()).extracting(Command.Gap::rule).containsOnly("week");
    KnownBug.breaks(
        () -> assertThat(stage.alerts()).extracting(Command.Alert::key).containsExactly("+2"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"7 DAYS", "7 DAYS FROM NOW"})
  void suchARuleGetsADatedGapAndCanStillBeEdited(String window) {
    Stage stage = new Stage(STREAM + RULE.formatted("week", window, "IN", 3));
    fillAfterTwoOldCalls(stage);
    stage.pass(10_000);
    Command put =
        new Command.PutRule(RULE.formatted("week", window, "IN", 4), stage.active().nowMs());
    var unused = stage.world.alertLog.append(stage.active(), CommandCodec.encode(List.of(put)));
    stage.pass(20_000);
    stage.save("s0", Collections.nCopies(4, "+2"), 1, stage.active().nowMs());
    stage.pass(3_000);

    assertThat(stage.alerts()).extracting(Command.Alert::version).containsExactly(2);
    assertThat(stage.gaps()).isNotEmpty().allMatch(gap -> gap.fromMs() >= 0);
  }

  private static void fillAfterTwoOldCalls(Stage stage) {
    stage.save("s0", List.of("+1", "+1", "+2", "+2"), 0.9, stage.active().nowMs());
    stage.pass(85 * 60_000);
    ListUploads.fill(stage.world, Map.of("known", Set.of("+2")));
    stage.pass(1_500);
  }

  private static void callAgain(Stage stage) {
    callAfter(stage, 40_000);
  }

  private static void callAfter(Stage stage, long pauseMs) {
    stage.pass(pauseMs);
    stage.save("s0", List.of("+1", "+2"), 0.9, stage.active().nowMs());
    stage.pass(5_000);
  }
}
