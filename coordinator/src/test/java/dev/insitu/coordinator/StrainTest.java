package dev.insitu.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StrainTest {
  private static final long POLL_MS = 20;

  private final Strain strain = new Strain();

  @Test
  void pollsThatAreOnlySlowEarnNothing() {
    for (int poll = 0; poll < 1_000; poll++) {
      strain.note(200, 200);
    }
    assertThat(strain.slackMs()).isZero();
  }

  @Test
  void onePauseEarnsNothingHoweverLong() {
    for (long pauseMs : new long[] {300, 600, 5_000, 3_600_000}) {
      strain.note(pauseMs, pauseMs);
      assertThat(strain.slackMs()).isZero();
      runSmoothly(6_000);
    }
  }

  @Test
  void aClockThatStepsBackEarnsNothing() {
    strain.note(500, 0);
    strain.note(-3_600_000, 0);
    assertThat(strain.slackMs()).isZero();
  }

  @Test
  void stallsThatAreFarApartEarnNothing() {
    for (int stall = 0; stall < 100; stall++) {
      strain.note(500, 0);
      assertThat(strain.slackMs()).isZero();
      runSmoothly(5_000);
    }
  }

  @Test
  void repeatedStallsEarnMoreThanOneOfThemTakes() {
    for (int stall = 0; stall < 4; stall++) {
      runSmoothly(500);
      strain.note(500, 0);
    }
    assertThat(strain.slackMs()).isGreaterThan(500);
  }

  @Test
  void latePulsesOfTeammatesCountAsStalls() {
    for (int stall = 0; stall < 4; stall++) {
      runSmoothly(1_000);
      strain.note(POLL_MS, 500);
    }
    assertThat(strain.slackMs()).isGreaterThan(500);
  }

  @Test
  void slackIsBoundedAndFades() {
    for (int stall = 0; stall < 1_000; stall++) {
      strain.note(1_000, 0);
    }
    assertThat(strain.slackMs()).isEqualTo(4_000);
    runSmoothly(20_000);
    assertThat(strain.slackMs()).isEqualTo(2_000);
    runSmoothly(20_000);
    assertThat(strain.slackMs()).isZero();
  }

  private void runSmoothly(long spanMs) {
    for (long passedMs = 0; passedMs < spanMs; passedMs += POLL_MS) {
      strain.note(POLL_MS, 0);
    }
  }
}
