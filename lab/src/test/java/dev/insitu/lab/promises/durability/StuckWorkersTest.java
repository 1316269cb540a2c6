package dev.insitu.lab.promises.durability;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.lab.promises.Stage;
import dev.insitu.protocol.message.Command;
import org.junit.jupiter.api.Test;

/** The active coordinator's workers stand still, and a match comes that is 59 minutes late. */
class StuckWorkersTest {
  private static final long MINUTE_MS = 60_000;

  private final Stage stage = new Stage(Stage.RULES);

  @Test
  void aMatchThatExpiresBeforeItsFirstTurnGetsAGap() {
    long endMs = matchWhileStuckFor(8 * MINUTE_MS);

    assertThat(stage.alerts()).isEmpty();
    assertThat(stage.gaps())
        .filteredOn(gap -> gap.fromMs() <= endMs && endMs <= gap.untilMs())
        .map(Command.Gap::site)
        .contains("s0", "s1");
  }

  @Test
  void aShorterWaitCostsNeitherTheAlertNorAGap() {
    long endMs = matchWhileStuckFor(2 * MINUTE_MS);

    assertThat(stage.alerts()).map(Command.Alert::endMs).containsExactly(endMs);
    assertThat(stage.gaps()).isEmpty();
  }

  private long matchWhileStuckFor(long spanMs) {
    stage.pass(5_000);
    stage.active().workersStuckUntilMs = stage.world.timeline.nowMs() + spanMs;
    long endMs = stage.active().nowMs() - 59 * MINUTE_MS;
    stage.call("s0", 1, 1, endMs);
    stage.call("s1", 1, 1, endMs);
    stage.pass(spanMs + 5_000);
    return endMs;
  }
}
