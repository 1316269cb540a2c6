package dev.insitu.lab.promises.rules;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.assertj.core.api.Assertions.within;

import dev.insitu.lab.promises.Stage;
import dev.insitu.lab.simulator.CoordinatorMachine;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import dev.insitu.testing.KnownBug;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A rule is replaced while a site is cut off. */
class ReplacedRuleTest {
  @ParameterizedTest
  @CsvSource({"0.6, 0.7", "ON calls, 'ON calls AT SITES (s0, s1)'"})
  void anAlertThatWasDatedAheadIsRevisedUnderItsOwnVersion(String old, String part) {
    Stage stage = new Stage(Stage.RULES);
    stage.cut("s2");
    stage.pass(3_000);
    long aheadMs = stage.active().nowMs() + 30_000;
    stage.call("s0", 2, 0.9, aheadMs);
    stage.call("s2", 1, 0.1, aheadMs);
    stage.pass(3_000);
    replace(stage, old, part);
    stage.pass(10_000);
    // The first version had ended when this one was saved.
    stage.call("s1", 1, 0.9, aheadMs);
    stage.restartCoordinators();
    stage.pass(10_000);
    stage.heal("s2");
    stage.pass(10_000);

    assertThat(stage.alerts())
        .extracting(Command.Alert::revision, Command.Alert::version, Command.Alert::unheard)
        .containsExactly(tuple(false, 1, List.of("s2")), tuple(true, 1, List.of()));
    assertThat(stage.alerts().get(1).probability()).isCloseTo(0.828, within(1e-9));
    // Nothing else was proposed. Only a proposal says how many sites its owner knew of.
    assertThat(
            stage.world.alertLog.entries().stream().flatMap(it -> CommandCodec.decode(it).stream()))
        .filteredOn(Command.Alert.class::isInstance)
        .containsExactlyElementsOf(stage.alerts().stream().map(it -> it.withSeats(3)).toList());
  }

  @Test
  @ExpectedToFail(value = "Its alert was due before the change.", withExceptions = KnownBug.class)
  void aWindowThatIsDatedAheadIsAnsweredByTheVersionInForceAtItsEnd() {
    Stage stage = new Stage(Stage.RULES);
    stage.call("s0", 2, 0.9, stage.active().nowMs() + 30_000);
    stage.pass(3_000);
    replace(stage, "0.6", "0.7");
    stage.pass(40_000);

    assertThat(stage.alerts()).hasSize(1);
    KnownBug.breaks(() -> assertThat(stage.alerts().get(0).version()).isEqualTo(2));
  }

  @Test
  void aRuleIsPendingAsLongAsAVersionThatCoversTheSiteIsInForce() {
    Stage stage = new Stage(Stage.RULES);
    stage.cut("s2");
    stage.pass(3_000);
    replace(stage, "ON calls", "ON calls AT SITES (s0, s1)");
    stage.pass(1_000);
    assertThat(unreachable(stage)).containsExactly("s2");
    stage.pass(2_000);
    assertThat(unreachable(stage)).isEmpty();
  }

  @Test
  void versionsThatAlternateBetweenTwoLanesDoNotWaitForEachOtherBehindAPendingWindow() {
    Stage stage = new Stage(Stage.RULES.replace("10 MINUTES", "10 SECONDS"));
    stage.call("s0", 1, 0.9);
    stage.pass(2_000);
    stage.cut("s0");
    stage.pass(3_000);
    stage.call("s1", 2, 0.9);
    stage.pass(3_000);
    replace(stage, "ON calls", "ON calls AT SITES (s1, s2)");
    stage.pass(3_000);
    long secondVersionMs = stage.active().nowMs();
    replace(stage, "0.6", "0.7");
    stage.pass(3_000);
    assertThat(stage.alerts()).isEmpty();

    stage.call("s2", 3, 0.9, secondVersionMs);
    stage.call("s2", 1, 0.9);
    stage.pass(5_000);
    assertThat(stage.alerts()).extracting(Command.Alert::version).containsExactly(2, 3);
  }

  @Test
  void lateEventsForTheOldVersionInEveryBeatDoNotHoldUpTheNewOne() {
    Stage stage = new Stage(Stage.RULES.replace("10 MINUTES", "10 SECONDS"));
    replace(stage, "ON calls", "ON calls AT SITES (s1, s2)");
    stage.pass(10_000);

    stage.call("s1", 2, 0.9);
    for (int beat = 1; beat <= 4; beat++) {
      stage.call("s0", 2, 0.9, stage.active().nowMs() - 60_000L * beat);
      stage.pass(500);
    }

    assertThat(stage.alerts()).extracting(Command.Alert::version).contains(1, 2);
  }

  private static List<String> unreachable(Stage stage) {
    CoordinatorMachine machine = stage.active();
    return machine.coordinator().ruleStatuses(machine.nowMs()).orElseThrow().get(0).unreachable();
  }

  private static void replace(Stage stage, String old, String part) {
    String replacement = stage.world.script.rules().get(0).text().replace(old, part);
    stage.world.alertLog.append(
        stage.active(),
        CommandCodec.encode(List.of(new Command.PutRule(replacement, stage.active().nowMs()))));
  }
}
