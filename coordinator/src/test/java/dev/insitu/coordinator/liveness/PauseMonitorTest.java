package dev.insitu.coordinator.liveness;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PauseMonitorTest {
  private final PauseMonitor monitor = new PauseMonitor();
  private long nowMs = 1_000_000;

  @BeforeEach
  void start() {
    monitor.tick(nowMs);
  }

  @Test
  void ticksThatAreOnlySlowEarnNoSlack() {
    for (int i = 0; i < 100; i++) {
      pause(Timeouts.HEARTBEAT_INTERVAL_MS);
    }
    assertThat(monitor.slackMs()).isZero();
  }

  @ParameterizedTest
  @ValueSource(longs = {300, 5_000, 3_600_000, -3_600_000})
  void onePauseOrStepOfTheClockEarnsNoSlackAndTimesNobodyOut(long pauseMs) {
    runSmoothly(1_000);
    assertThat(monitor.awakeMs()).isEqualTo(1_000);
    boolean takenForDead = pause(pauseMs);
    assertThat(takenForDead).isEqualTo(pauseMs >= 5_000);
    assertThat(monitor.slackMs()).isZero();
    assertThat(monitor.awakeMs()).isBetween(1_000L, 1_000 + Timeouts.HEARTBEAT_INTERVAL_MS);
  }

  @Test
  void pausesThatAreFarApartEarnNoSlack() {
    for (int i = 0; i < 20; i++) {
      pause(500);
      assertThat(monitor.slackMs()).isZero();
      runSmoothly(5_000);
    }
  }

  @Test
  void repeatedPausesEarnMoreSlackThanOneOfThemTakes() {
    for (int i = 0; i < 4; i++) {
      pause(500);
      runSmoothly(100);
    }
    assertThat(monitor.slackMs()).isGreaterThan(500);
  }

  @Test
  void slackIsBoundedAndFades() {
    for (int i = 0; i < 100; i++) {
      pause(500);
    }
    assertThat(monitor.slackMs()).isEqualTo(4_000);
    runSmoothly(20_000);
    assertThat(monitor.slackMs()).isEqualTo(2_000);
    runSmoothly(20_000);
    assertThat(monitor.slackMs()).isZero();
  }

  private boolean pause(long spanMs) {
    nowMs += spanMs;
    return monitor.tick(nowMs);
  }

  private void runSmoothly(long spanMs) {
    for (long ms = 0; ms < spanMs; ms += 10) {
      pause(10);
    }
  }
}
