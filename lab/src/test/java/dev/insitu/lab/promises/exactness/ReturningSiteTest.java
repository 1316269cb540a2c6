package dev.insitu.lab.promises.exactness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.lab.promises.Stage;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * When a site returns, the owner reopens only those of the others' keys that the site may bear on.
 * Here it bears on a match in each way that there is, and the owner has never heard it.
 */
class ReturningSiteTest {
  private static final long MINUTE_MS = 60_000;

  enum Part {
    CLAIMED(20, 1_200, 0.01, 9, 1, ""),
    LIGHTLY_CLAIMED(100, 100, 0.01, 99, 1, ""),
    CLAIMED_AT_BOTH(20, 300, 0.01, 1_900, 0.01, ""),
    PUSHED(2, 1, 0.9, 2, 0.9, ""),
    /** The others' calls give 0.59999. */
    WITHIN_THE_ALLOWANCE(2, 1, 0.0001, 2, 0.77459, ""),
    AWAITED_WITHOUT_AN_EVENT(2, 0, 0, 2, 0.9, " WAIT FOR ALL SITES");

    final String rules;
    final int ownCalls;
    final double ownChance;
    final int otherCalls;
    final double otherChance;

    Part(
        int least, int ownCalls, double ownChance, int otherCalls, double otherChance, String end) {
      this.rules =
          Stage.RULES
              .replace(">= 2", ">= " + least)
              .replace("0.6;", "0.6 QUIET 10 MINUTES" + end + ";");
      this.ownCalls = ownCalls;
      this.ownChance = ownChance;
      this.otherCalls = otherCalls;
      this.otherChance = otherChance;
    }
  }

  @ParameterizedTest
  @EnumSource
  void theOwnerThatSawTheOtherCallsAlertsTheMatch(Part part) {
    assertAlertedOnReturn(part, false);
  }

  @ParameterizedTest
  @EnumSource
  void soDoesItsSuccessor(Part part) {
    assertAlertedOnReturn(part, true);
  }

  /** The calls are new, or so old that no snapshot stands in for a replay. */
  private static void assertAlertedOnReturn(Part part, boolean takeover) {
    for (int minutes : List.of(0, 45)) {
      Stage stage = new Stage(part.rules);
      long timeMs = stage.active().nowMs() - minutes * MINUTE_MS;
      if (part.ownCalls > 0) {
        stage.call("s0", part.ownCalls, part.ownChance, timeMs);
      }
      stage.pass(30_000);
      stage.cut("s0");
      stage.restartCoordinators();
      stage.pass(10_000);
      stage.call("s1", part.otherCalls, part.otherChance, timeMs + 40_000);
      stage.pass(40_000);
      if (takeover) {
        stage.restartCoordinators();
        stage.pass(15_000);
      }
      assertThat(stage.alerts()).isEmpty();

      stage.heal("s0");
      stage.pass(5_000);

      assertThat(stage.alerts())
          .as("after %d minutes", minutes)
          .singleElement()
          .satisfies(alert -> assertThat(alert.unheard()).isEmpty());
    }
  }
}
