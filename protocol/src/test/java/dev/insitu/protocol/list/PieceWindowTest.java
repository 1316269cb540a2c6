package dev.insitu.protocol.list;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PieceWindowTest {
  private final PieceWindow window = new PieceWindow(128);

  @Test
  void oneTripThatSeemedToTakeNoTimeDoesNotKeepItShut() {
    window.onAcknowledged(1);
    for (int piece = 0; piece < 200; piece++) {
      window.onAcknowledged(90);
    }

    assertThat(window.size()).isEqualTo(128);
  }

  @Test
  void itStaysSmallOnALineWhereEachPieceQueues() {
    for (int piece = 0; piece < 1_000; piece++) {
      window.onAcknowledged(80 + 64L * window.size());
      assertThat(window.size()).isLessThanOrEqualTo(2);
    }
  }
}
