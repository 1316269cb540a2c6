package dev.insitu.lab.promises.rules;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.assertj.core.api.Assertions.within;

import dev.insitu.alertlog.records.AlertFilter;
import dev.insitu.lab.promises.Stage;
import dev.insitu.protocol.codec.CommandCodec;
import dev.insitu.protocol.message.Command;
import dev.insitu.rules.Script;
import dev.insitu.rules.Shadow;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A shadow with a lower threshold runs beside its rule, through faults. */
class ShadowTest {
  private final Stage stage = new Stage(Stage.RULES);
  private final String lower = stage.world.script.rules().get(0).text().replace("0.6", "0.3");

  ShadowTest() {
    put(Shadow.of(Script.parseRule(lower, stage.world.script.streams())).text());
  }

  @Test
  void eachRaisesItsOwnAlertsOnceThroughARestart() {
    stage.call("s0", 2, 0.6);
    stage.pass(2_000);
    assertThat(shadowAlerts()).hasSize(1);
    assertThat(stage.alerts()).isEmpty();

    stage.restartCoordinators();
    stage.call("s1", 1, 0.9);
    stage.pass(15_000);

    assertThat(shadowAlerts()).hasSize(2);
    assertThat(stage.alerts()).extracting(Command.Alert::rule).containsExactly("busy");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void eachIsRevisedInItsOwnLogAndNothingIsProposedForEver(boolean restart) {
    stage.cut("s2");
    stage.pass(3_000);
    stage.call("s2", 1, 0.1);
    stage.call("s0", 2, 0.9);
    stage.pass(3_000);
    if (restart) {
      stage.restartCoordinators();
      stage.pass(10_000);
    }
    stage.heal("s2");
    stage.pass(60_000);

    assertThat(stage.alerts()).extracting(Command.Alert::revision).containsExactly(false, true);
    assertThat(shadowAlerts())
        .extracting(Command.Alert::revision, Command.Alert::unheard)
        .containsExactly(tuple(false, List.of("s2")), tuple(true, List.of()));
    assertThat(shadowAlerts().get(1).probability()).isCloseTo(0.828, within(1e-9));
    assertThat(
            stage.world.alertLog.entries().stream().flatMap(it -> CommandCodec.decode(it).stream()))
        .filteredOn(Command.Alert.class::isInstance)
        .hasSize(4);
  }

  @Test
  void aPromotionHandsEveryWindowToExactlyOneOfThem() {
    for (int i = 0; i < 100; i++) {
      stage.save("s0", List.of("+" + i, "+" + i), 0.6, stage.active().nowMs());
      if (i == 10) {
        append(lower);
      }
      stage.pass(100);
    }
    stage.pass(3_000);

    assertThat(shadowAlerts()).hasSizeBetween(10, 90);
    assertThat(Stream.concat(shadowAlerts().stream(), stage.alerts().stream()))
        .extracting(Command.Alert::key)
        .doesNotHaveDuplicates()
        .hasSize(100);
    assertThat(stage.active().coordinator().alertLog().ruleSet().named()).containsOnlyKeys("busy");
  }

  @Test
  void aShadowThatComesBackFromTheSitesAfterARestoreIsStillOne() {
    stage.restoreLog(0);
    stage.pass(20_000);
    stage.call("s0", 2, 0.6);
    stage.pass(5_000);

    assertThat(shadowRecords()).hasExactlyElementsOfTypes(Command.Gap.class, Command.Alert.class);
    assertThat(stage.alerts()).isEmpty();
  }

  private void put(String text) {
    append(text);
    stage.pass(10_000);
  }

  private void append(String text) {
    var unused =
        stage.world.alertLog.append(
            stage.active(),
            CommandCodec.encode(List.of(new Command.PutRule(text, stage.active().nowMs()))));
  }

  private List<Command.Alert> shadowAlerts() {
    return shadowRecords().stream().map(Command.Alert.class::cast).toList();
  }

  private List<Command.Published> shadowRecords() {
    return stage
        .active()
        .coordinator()
        .alertLog()
        .records()
        .shadows()
        .records()
        .read(AlertFilter.ALL, 0, 1_000)
        .items()
        .stream()
        .map(it -> it.record())
        .toList();
  }
}
