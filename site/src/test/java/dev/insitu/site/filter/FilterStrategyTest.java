package dev.insitu.site.filter;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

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

    assertThat(stormy.mode()).isNotEqualTo(FilterStrategy.Mode.PUSHING);
  }

  @Test
  void nothingIsPushedFromHalfAMinuteAfterAStormOfAnyLength() {
    for (long stormMs = 20_000; stormMs < 7_200_000; stormMs *= 3) {
      FilterStrategy stormy = new FilterStrategy(FilterStrategy.Mode.CLAIMING, 0);
      passStorm(stormy, stormMs, false);
      for (long calmMs = 0; calmMs < 600_000; calmMs += 500) {
        stormy.prepare(100, false, stormMs + calmMs);
        boolean pushes = stormy.mode() == FilterStrategy.Mode.PUSHING;
        assertThat(pushes && calmMs > PushingSpell.LONGEST_MS + 5_000).isFalse();
        stormy.record(100, 0, pushes ? 100 : 0, 0, 0, stormMs + calmMs);
      }
    }
  }

  @Test
  void aLastingStormCostsLittleMoreThanPushingAll() {
    FilterStrategy stormy = new FilterStrategy(FilterStrategy.Mode.CLAIMING, 0);

    assertThat(passStorm(stormy, 3_600_000, false)).isLessThan(7_200 / 15);
  }

  @Test
  void aSiteThatIsHeldBackNeverPushesAll() {
    FilterStrategy stormy = new FilterStrategy(FilterStrategy.Mode.CLAIMING, 0);
    assertThat(passStorm(stormy, 20_000, true)).isEqualTo(40);

    FilterStrategy pushing = new FilterStrategy(FilterStrategy.Mode.CLAIMING, 0);
    passStorm(pushing, 20_000, false);
    pushing.prepare(100, true, 20_000);
    assertThat(pushing.mode()).isEqualTo(FilterStrategy.Mode.CLAIMING);
  }

  @Test
  void aSurgeIsFilteredFromItsFirstReport() {
    FilterStrategy stormy = new FilterStrategy(FilterStrategy.Mode.CLAIMING, 0);
    passStorm(stormy, 20_000, false);
    stormy.prepare(150, false, 20_000);
    assertThat(stormy.mode()).isEqualTo(FilterStrategy.Mode.PUSHING);

    stormy.prepare(8_000, false, 20_000);

    assertThat(stormy.mode()).isEqualTo(FilterStrategy.Mode.CLAIMING);
  }

  @Test
  void pullsThatFetchFewEventsAreNoReasonToPushAll() {
    FilterStrategy pulled = new FilterStrategy(FilterStrategy.Mode.CLAIMING, 0);
    for (long atMs = 0; atMs < 600_000; atMs += 500) {
      pulled.record(150, 1_000, 10, 100, 1_000, atMs);
      assertThat(pulled.mode()).isNotEqualTo(FilterStrategy.Mode.PUSHING);
    }
  }

  /** Each event that is filtered is claimed and then pulled. Returns in how many beats that was. */
  private static int passStorm(FilterStrategy stormy, long untilMs, boolean heldBack) {
    int filtered = 0;
    for (long atMs = 0; atMs < untilMs; atMs += 500) {
      stormy.prepare(100, heldBack, atMs);
      int each = stormy.mode() == FilterStrategy.Mode.PUSHING ? 0 : 100;
      stormy.record(100, each, 100, each, each, atMs);
      filtered += each / 100;
    }
    return filtered;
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
