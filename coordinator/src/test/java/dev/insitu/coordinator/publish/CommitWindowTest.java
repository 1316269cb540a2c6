package dev.insitu.coordinator.publish;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CommitWindowTest {
  /** A flood keeps the window full, and the log needs a round trip and its time for the bytes. */
  @ParameterizedTest
  @CsvSource({"500, 100, 160", "2000, 400, 650", "50000, 1024, 1024", "50, 96, 96"})
  void itHoldsWhatTheLogCommitsInTime(int bytesPerMs, int leastKilobytes, int mostKilobytes) {
    CommitWindow window = new CommitWindow(AlertProposer.WINDOW_BYTES);
    window.setTime(60_000);
    for (int round = 0; round < 6; round++) {
      long appendedMs = window.nowMs();
      int inFlight = window.bytes();
      window.setTime(appendedMs + 100 + inFlight / bytesPerMs);
      window.onCommitted(appendedMs, inFlight);
    }

    assertThat(window.bytes() >> 10).isBetween(leastKilobytes, mostKilobytes);
  }
}
