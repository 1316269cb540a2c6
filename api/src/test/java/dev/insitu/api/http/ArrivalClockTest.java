package dev.insitu.api.http;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ArrivalClockTest {
  private long nowMs;
  private final ArrivalClock clock = new ArrivalClock(() -> nowMs);

  @ParameterizedTest
  @CsvSource({"100, 0", "200, 200", "2000, 2000", "60000, 4000"})
  void aLongerPauseLeavesArrivalsInDoubtForLonger(long pauseMs, long doubtMs) {
    nowMs += pauseMs;
    long resumedMs = nowMs;
    for (clock.tick(); !clock.read().prompt(); clock.tick()) {
      nowMs += ArrivalClock.TICK_MS;
    }
    assertThat(nowMs - resumedMs).isEqualTo(doubtMs);
  }

  @Test
  void aRequestThatIsReadAfterAPauseMayHaveComeAtItsStart() {
    long stoppedMs = nowMs;
    nowMs += 20_000;
    assertThat(clock.read().earliestMs()).isEqualTo(stoppedMs);
    for (clock.tick(); !clock.read().prompt(); clock.tick()) {
      assertThat(clock.read().earliestMs()).isEqualTo(stoppedMs);
      nowMs += ArrivalClock.TICK_MS;
    }
    assertThat(clock.read().earliestMs()).isEqualTo(nowMs);
  }
}
