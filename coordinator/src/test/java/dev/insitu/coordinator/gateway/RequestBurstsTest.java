package dev.insitu.coordinator.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RequestBurstsTest {
  private final RequestBursts bursts = new RequestBursts();

  @Test
  void aFewRequestsLeaveAtOnce() {
    assertThat(departures(0, 30, 1)).containsExactly(0L, 10L, 20L, 30L);
  }

  @Test
  void aCrowdLeavesWhenItsBurstEnds() {
    departures(0, 0, 1_000);

    assertThat(departures(500, 540, 10)).containsExactly(570L);
  }

  @Test
  void noRequestWaitsLongForABurstThatGoesOn() {
    departures(0, 0, 1_000);

    assertThat(departures(500, 750, 10)).containsExactly(600L, 710L, 780L);
  }

  @Test
  void noneWaitsJustAfterAFaultOrOnceTheCrowdHasGone() {
    departures(0, 0, 1_000);
    bursts.release(true, 400);

    assertThat(departures(500, 510, 10)).containsExactly(500L, 510L);
    assertThat(departures(2_500, 2_510, 10)).containsExactly(2_540L);
    assertThat(departures(60_000, 60_010, 1)).containsExactly(60_000L, 60_010L);
  }

  @Test
  void aCrowdIsSteadyOnlyOnceItHasLasted() {
    departures(0, 3_000, 10);
    assertThat(bursts.isSteadyCrowd(3_000)).isFalse();

    departures(3_100, 5_000, 10);
    assertThat(bursts.isSteadyCrowd(5_000)).isTrue();
    assertThat(bursts.isSteadyCrowd(8_000)).isFalse();

    departures(60_000, 60_500, 10);
    assertThat(bursts.isSteadyCrowd(60_500)).isFalse();
  }

  /** So many requests come every 10 ms between two instants. */
  private List<Long> departures(long firstMs, long lastMs, int each) {
    List<Long> left = new ArrayList<>();
    boolean waits = false;
    for (long nowMs = firstMs; nowMs <= lastMs || waits; nowMs += 10) {
      for (int i = 0; i < each && nowMs <= lastMs; i++) {
        bursts.onRequest(nowMs);
        waits = true;
      }
      if (bursts.release(false, nowMs)) {
        left.add(nowMs);
        waits = false;
      }
    }
    return left;
  }
}
