package dev.insitu.site;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.site.filter.FilterStrategy;
import dev.insitu.site.filter.FilterStrategy.Mode;
import org.junit.jupiter.api.Test;

/**
 * Every event has a light key of its own. The allowance then costs nothing, and claiming costs more
 * than pushing, so a site that has left the allowance must find its way back.
 */
class SparseKeysStrategyTest {
  private static final int EVENTS_PER_BEAT = 20;
  private static final int BURST_OF_PULLS = 150;

  private final FilterStrategy strategy = new FilterStrategy(Mode.CLAIMING, 0);
  private long nowMs;

  @Test
  void anAllowanceThatWasPayingIsTakenUpAgainAndOutlastsTheNextSuchBurst() {
    strategy.tryAllowance(nowMs);
    while (nowMs < 60_000) {
      passBeat();
    }
    receiveBurst();
    assertThat(strategy.mode()).isEqualTo(Mode.CLAIMING);

    assertThat(nextMode()).isEqualTo(Mode.SILENT);
    receiveBurst();
    assertThat(strategy.mode()).isEqualTo(Mode.SILENT);
  }

  @Test
  void aSitesOwnPushesDoNotHideThatLightClaimsAreWhatCosts() {
    strategy.change(Mode.PUSHING, nowMs);

    assertThat(nextMode()).isEqualTo(Mode.CLAIMING);
    assertThat(nextMode()).isEqualTo(Mode.SILENT);
  }

  private void receiveBurst() {
    strategy.recordStrays(BURST_OF_PULLS, false, () -> new FilterStrategy.Unclaimed(10, 0), nowMs);
  }

  /** The mode stays the same if nothing changes it in several horizons. */
  private Mode nextMode() {
    Mode before = strategy.mode();
    long untilMs = nowMs + 5 * FilterStrategy.HORIZON_MS;
    while (strategy.mode() == before && nowMs < untilMs) {
      passBeat();
    }
    return strategy.mode();
  }

  private void passBeat() {
    nowMs += 500;
    int pushes = strategy.mode() == Mode.PUSHING ? EVENTS_PER_BEAT : 0;
    int claims = strategy.mode() == Mode.CLAIMING ? EVENTS_PER_BEAT : 0;
    for (int claim = 0; claim < claims; claim++) {
      strategy.recordLightClaim();
    }
    strategy.record(EVENTS_PER_BEAT, 0, pushes, claims, 0, nowMs);
  }
}
