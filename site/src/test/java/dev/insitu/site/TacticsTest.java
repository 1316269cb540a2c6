package dev.insitu.site;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A busy site sees forty new light keys a second, and hears every two minutes of the pulls. */
class TacticsTest {
  private static final int TALLY_BEATS = 240;

  private final Tactics tactics = new Tactics(Tactics.Mode.CLAIMING, 0);
  private long nowMs;

  @BeforeEach
  void claimWhileThereAreManyPulls() {
    for (int tally = 0; tally < 10; tally++) {
      passUntilTallyOf(1_000);
    }
  }

  @Test
  void oneCalmTallyDoesNotBringTheAllowanceBack() {
    passUntilTallyOf(0);
    assertThat(tactics.mode()).isEqualTo(Tactics.Mode.CLAIMING);
  }

  @Test
  void aLastingCalmDoes() {
    for (int tally = 0; tally < 3; tally++) {
      passUntilTallyOf(0);
    }
    assertThat(tactics.mode()).isEqualTo(Tactics.Mode.SILENT);
  }

  private void passUntilTallyOf(int pulls) {
    for (int beat = 0; beat < TALLY_BEATS; beat++) {
      nowMs += 500;
      for (int claim = 0; claim < 20; claim++) {
        tactics.recordLightClaim();
      }
      tactics.record(2_500, 0, List.of(), nowMs);
    }
    tactics.recordTally(pulls, TALLY_BEATS, nowMs);
  }
}
