package dev.insitu.coordinator.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.coordinator.state.SiteId;
import org.junit.jupiter.api.Test;

class SharedLatenessTest {
  private final SharedLateness lateness = new SharedLateness();

  @Test
  void whileMostSitesAreReadLateTheOthersGetAsLong() {
    note(0, 100, 700);

    assertThat(lateness.slackMs(1_000)).isGreaterThanOrEqualTo(700);
    assertThat(lateness.slackMs(1_500)).as("once nothing comes").isZero();
  }

  @Test
  void aFewLateSitesEarnNobodyTimeHoweverMuchTheySend() {
    note(0, 100, 0);
    for (int repeat = 0; repeat < 50; repeat++) {
      note(0, 7, 2_000);
    }

    assertThat(lateness.slackMs(1_000)).isZero();
  }

  @Test
  void repeatedLatenessOutlastsASilenceAndFadesWithPunctuality() {
    note(0, 100, 3_000, 1_000);
    note(0, 100, 3_000, 1_010);
    assertThat(lateness.lastingSlackMs(2_000)).as("after one outage").isZero();

    note(0, 100, 3_000, 4_500);
    assertThat(lateness.lastingSlackMs(9_000)).isGreaterThan(3_000);

    for (long nowMs = 9_000; nowMs < 25_000; nowMs += 500) {
      note(0, 51, 0, nowMs);
      note(51, 100, 3_000, nowMs);
    }
    assertThat(lateness.lastingSlackMs(25_000)).isZero();
  }

  private void note(int first, int end, long lateMs) {
    note(first, end, lateMs, 1_000);
  }

  private void note(int first, int end, long lateMs, long nowMs) {
    for (int seat = first; seat < end; seat++) {
      lateness.note(new SiteId(seat, "s" + seat), lateMs, nowMs);
    }
  }
}
