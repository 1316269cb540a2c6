package dev.insitu.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.insitu.protocol.Command;
import dev.insitu.protocol.wire.CommandCodec;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A rule is put whose window is longer than that of any rule before it. */
class LongerWindowTest {
  private static final long MINUTE_MS = 60_000;
  private static final String RULE =
      "CREATE RULE long ON calls PARTITION BY caller WITHIN %d MINUTES WHERE premium HAVING COUNT(*) >= 2 WITH PROBABILITY >= 0.6;";

  private final Stage stage = new Stage(Stage.RULES.replace(">= 2", ">= 100"));

  @Test
  @ExpectedToFail(
      value = "A window is judged without the events that have expired.",
      withExceptions = AssertionError.class)
  void anAlertThatLeavesNoSiteOutHasTheProbabilityOfAllItsEvents() {
    stage.call("s0", 1, 0.5);
    stage.pass(90 * MINUTE_MS);
    put(180);
    stage.call("s0", 2, 0.9);
    stage.pass(2_000);

    assertThat(stage.alerts())
        .allSatisfy(alert -> assertThat(alert.probability()).isCloseTo(0.9, within(1e-9)));
  }

  private void put(int minutes) {
    Command put = new Command.PutRule(RULE.formatted(minutes), stage.active().nowMs());
    stage.world.alertLog.append(stage.active(), CommandCodec.encode(List.of(put)));
    stage.pass(10_000);
  }
}
