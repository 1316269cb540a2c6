package dev.insitu.site.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A site always has more to send, in reports of 8 kB. */
class LineWindowTest {
  private static final int REPORT_BYTES = 8 << 10;
  private static final int SPAN_MS = 20_000;

  private final ArrayDeque<Long> answersMs = new ArrayDeque<>();
  private long nowMs;
  private long busyUntilMs;
  private long longestQueueMs;
  private long sentBytes;

  @ParameterizedTest
  @CsvSource({"125, 20", "125, 100", "500, 20", "500, 100"})
  void itUsesMostOfALineAndKeepsItsQueueShort(int bytesPerMs, int roundTripMs) {
    fill(bytesPerMs, () -> answersMs.add(Math.max(nowMs, busyUntilMs) + roundTripMs));

    assertThat(sentBytes / SPAN_MS).isGreaterThan(3L * bytesPerMs / 4);
    assertThat(longestQueueMs).isLessThan(400);
  }

  @Test
  void workGoesOnIfAllProbesAreLost() {
    fill(125, () -> {});

    assertThat(sentBytes / SPAN_MS).isBetween(60L, 70L);
  }

  private void fill(int bytesPerMs, Runnable probe) {
    LineWindow window = new LineWindow(probe);
    for (; nowMs < SPAN_MS; nowMs++) {
      window.poll(nowMs);
      for (; !answersMs.isEmpty() && answersMs.element() <= nowMs; answersMs.remove()) {
        window.onProbeAnswered();
      }
      while (window.askForRoom()) {
        window.onSent(REPORT_BYTES);
        sentBytes += REPORT_BYTES;
        busyUntilMs = Math.max(nowMs, busyUntilMs) + REPORT_BYTES / bytesPerMs;
        longestQueueMs = Math.max(longestQueueMs, busyUntilMs - nowMs);
      }
    }
  }
}
