package dev.insitu.host.clock;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WallClockStepsTest {
  private long wallMs = 1_800_000_000_000L;
  private long monotonicMs;
  private int steps;

  @ParameterizedTest
  @CsvSource({"20000, 0, 1", "20000, 20000, 0", "100, 0, 0", "-20000, 0, 0"})
  void onlyAWallClockThatRunsAheadIsASignOfAFreeze(long wallRanMs, long ranMs, int expected) {
    WallClockSteps clock = new WallClockSteps(() -> wallMs, () -> monotonicMs);
    wallMs += wallRanMs;
    monotonicMs += ranMs;

    assertThat(clock.isAhead()).isEqualTo(expected > 0);
    clock.poll(() -> steps++);
    clock.poll(() -> steps++);
    assertThat(steps).isEqualTo(expected);
    assertThat(clock.isAhead()).isFalse();
  }
}
