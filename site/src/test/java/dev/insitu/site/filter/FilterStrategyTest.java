package dev.insitu.site.filter;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.testing.KnownBug;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A busy site sees forty new light keys a second, and hears every two minutes of the pulls. */
class FilterStrategyTest {
  private static final int TALLY_BEATS = 240;

  private final FilterStrategy strategy = new FilterStrategy(FilterStrategy.Mode.CLAIMING, 0);
  private long nowMs;

  @BeforeEach
  void claimWhileThereAreManyPulls() {
    for (int tally = 0; tally < 10; tally++) {
      passUntilTallyOf(1_000);
    }
  }

  @Test
  @ExpectedToFail(value = "only a timer ends pushing", withExceptions = KnownBug.class)
  void pushingEndsSoonAfterTheStormThatBeganIt() {
    FilterStrategy stormy = new FilterStrategy(FilterStrategy.Mode.CLAIMING, 0);
    long timeMs = 0;
    for (; timeMs < 20_000; timeMs += 500) {
      stormy.record(100, 1_000, 100, 0, 1_000, timeMs);
    }
    assertThat(stormy.mode()).isEqualTo(FilterStrategy.Mode.PUSHING);
    for (; timeMs < 7 * 60_000; timeMs += 500) {
      stormy.record(100, 0, stormy.mode() == FilterStrategy.Mode.PUSHING ? 100 : 0, 0, 0, timeMs);
    }

    KnownBug.breaks(() -> assertThat(stormy.mode()).isNotEqualTo(FilterStrategy.Mode.PUSHING));
  }

  @Test
  void oneCalmTallyDoesNotBringTheAllowanceBack() {
    passUntilTallyOf(0);
    assertThat(strategy.mode()).isEqualTo(FilterStrategy.Mode.CLAIMING);
  }

  @Test
  void aLastingCalmDoes() {
    for (int tally = 0; tally < 3; tally++) {
      passUntilTallyOf(0);
    }
    assertThat(strategy.mode()).isEqualTo(FilterStrategy.Mode.SILENT);
  }

  @Test
  void aQuietSiteWhoseKeysAreAllNewKeepsFiltering() {
    FilterStrategy quiet = new FilterStrategy(FilterStrategy.Mode.CLAIMING, 0);
    for (long atMs = 0; atMs < 3_600_000; atMs += 5_000) {
      quiet.record(1, 0, 0, 1, 0, atMs);
      assertThat(quiet.mode()).isEqualTo(FilterStrategy.Mode.CLAIMING);
    }
  }

  @Test
  void aPullOfAnHourOfItsBusiestKeyDoesNotMakeASiteGiveUp() {
    FilterStrategy small = new FilterStrategy(FilterStrategy.Mode.CLAIMING, 0);
    for (long atMs = 0; atMs < 3_600_000; atMs += 500) {
      small.record(2, 0, 0, 0, 0, atMs);
    }

    small.record(2, 1, 6_000, 0, 1, 3_600_000);

    assertThat(small.mode()).isEqualTo(FilterStrategy.Mode.CLAIMING);
  }

  @Test
  void aSiteWhoseEventsAreEachClaimedAndThenPulledGivesUp() {
    FilterStrategy hopeless = new FilterStrategy(FilterStrategy.Mode.CLAIMING, 0);
    for (long atMs = 0; atMs < 30_000; atMs += 500) {
      hopeless.record(10, 10, 10, 10, 10, atMs);
    }

    assertThat(hopeless.mode()).isEqualTo(FilterStrategy.Mode.PUSHING);
  }

  private void passUntilTallyOf(int pulls) {
    for (int beat = 0; beat < TALLY_BEATS; beat++) {
      nowMs += 500;
      for (int claim = 0; claim < 20; claim++) {
        strategy.recordLightClaim();
      }
      strategy.record(2_500, 0, 0, 0, 0, nowMs);
    }
    strategy.recordTally(pulls, TALLY_BEATS, nowMs);
  }
}
