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

  private void note(int first, int end, long lateMs) {
    for (int seat = first; seat < end; seat++) {
      lateness.note(new SiteId(seat, "s" + seat), lateMs, 1_000);
    }
  }
}
