package dev.insitu.coordinator.liveness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.protocol.cluster.Timeouts;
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
  @ValueSource(longs = {700, 5_000, 3_600_000, -3_600_000})
  void oneLongPauseOrStepOfTheClockEarnsNoSlackAndTimesNobodyOut(long pauseMs) {
    runSmoothly(1_000);
    assertThat(monitor.awakeMs()).isEqualTo(1_000);
    boolean takenForDead = pause(pauseMs);
    assertThat(takenForDead).isEqualTo(pauseMs > 0);
    assertThat(monitor.slackMs()).isZero();
    assertThat(monitor.awakeMs()).isBetween(1_000L, 1_000 + Timeouts.HEARTBEAT_INTERVAL_MS);
  }

  @Test
  void shortPausesThatAreFarApartEarnEnoughForTheNextAndNoMore() {
    for (int i = 0; i < 20; i++) {
      assertThat(pause(500)).isFalse();
      assertThat(monitor.slackMs()).isEqualTo(400);
      runSmoothly(25_000);
      assertThat(monitor.slackMs()).isEqualTo(400);
    }
    runSmoothly(35_000);
    assertThat(monitor.slackMs()).isZero();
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
    assertThat(monitor.slackMs()).isLessThanOrEqualTo(400);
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
