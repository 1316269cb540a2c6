package dev.insitu.coordinator.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BulkWindowTest {
  private final BulkWindow window = new BulkWindow(3);
  private final int first = window.bytes();
  private long nowMs;

  @Test
  void itGrowsWhileItIsFullAndNothingQueues() {
    step(10, 0, 0);

    assertThat(window.bytes()).isGreaterThan(10 * first);
  }

  @Test
  void itShrinksWhenShardsOrLinksQueueButNeverCloses() {
    step(20, 0, 0);
    int grown = window.bytes();
    step(2, 100, 0);
    assertThat(window.bytes()).isLessThan(grown / 2);
    step(100, 0, 100);
    assertThat(window.bytes()).isEqualTo(first);
  }

  @Test
  void oneSlowSiteDoesNotHoldItBack() {
    window.onAnswer(5_000);
    step(1, 0, 0);

    assertThat(window.bytes()).isGreaterThan(first);
  }

  @Test
  void aQueueThatOnlyHalfOfTheSitesPassThroughShrinksIt() {
    step(20, 0, 0);
    int grown = window.bytes();
    for (int site = 0; site < 10; site++) {
      window.onAnswer(site % 2 * 500);
    }
    step(1, 0, 0);
    assertThat(window.bytes()).isLessThan(grown);
  }

  @Test
  void itDoesNotGrowWhileItIsUnused() {
    window.onAnswer(0);
    window.poll(() -> 0, 1_000);

    assertThat(window.bytes()).isEqualTo(first);
  }

  @Test
  void theQueueOfEachBeatDoesNotKeepItAtItsFloorWhileAlertsAreOverdue() {
    window.setOverdue(true);
    for (int beat = 0; beat < 20; beat++) {
      step(3, 150, 0);
      step(2, 0, 0);
    }

    assertThat(window.bytes()).isGreaterThan(10 * first);
  }

  @Test
  void aBusyCoordinatorDoesNotKeepItAtItsFloorWhileHeldMatchesAreDue() {
    window.setHurried(true);
    step(10, 70, 30);

    assertThat(window.bytes()).isGreaterThan(50 * first);
    assertThat(window.isOpen(0, nowMs)).isTrue();
    assertThat(window.isOpen(100, nowMs)).isTrue();
    assertThat(window.isOpen(200, nowMs)).isFalse();
  }

  @Test
  void itClosesWhileTheShardsAreFarBehindButOpensOnceASecond() {
    assertThat(window.isOpen(0, 5_000)).isTrue();
    assertThat(window.isOpen(500, 5_900)).isFalse();
    assertThat(window.isOpen(500, 6_000)).isTrue();
  }

  private void step(int steps, long shardDelayMs, long linkDelayMs) {
    for (int step = 0; step < steps; step++) {
      window.onFull();
      window.onAnswer(linkDelayMs);
      nowMs += 100;
      window.poll(() -> shardDelayMs, nowMs);
    }
  }
}
