package dev.insitu.coordinator.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HandBackDelayTest {
  private static final double STORM = 10_000;

  private final HandBackDelay delay = new HandBackDelay();

  @Test
  void itLastsUntilTheStormEnds() {
    assertThat(delay.isOver(STORM, false, 0)).isFalse();
    assertThat(delay.isOver(STORM, false, 600_000)).isFalse();
    assertThat(delay.isOver(100, false, 601_000)).isTrue();
  }

  @Test
  void itEndsAfterHalfAnHourOfStorm() {
    assertThat(delay.isOver(STORM, false, 0)).isFalse();
    assertThat(delay.isOver(STORM, false, 1_801_000)).isTrue();
  }

  @Test
  void itOutlastsTheTeammatesLoadButEndsIfTheyStayBehind() {
    assertThat(delay.isOver(STORM, true, 0)).isFalse();
    assertThat(delay.isOver(STORM, false, 60_000)).isFalse();
    assertThat(delay.isOver(STORM, true, 140_000)).isFalse();
    assertThat(delay.isOver(STORM, true, 151_000)).isTrue();
  }
}
