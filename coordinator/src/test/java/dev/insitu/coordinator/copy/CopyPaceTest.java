package dev.insitu.coordinator.copy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CopyPaceTest {
  /** Pieces queue on a line, and each is answered when all that are under way have passed it. */
  @ParameterizedTest
  @ValueSource(ints = {10, 40, 100, 200})
  void aSlowLineIsKeptBusyWithAShortQueue(int mbits) {
    CopyPace pace = new CopyPace();
    long roundTripMs = 80;
    for (int answer = 0; answer < 1_000; answer++) {
      long lineMs = (long) pace.shards() * pace.bytes() / (125 * mbits);
      if (answer > 500) {
        assertThat(lineMs).isBetween(roundTripMs, 2 * roundTripMs);
      }
      pace.onAnswer(true, Math.max(roundTripMs, lineMs));
    }
  }

  @Test
  void aCopyGoesOnHoweverSlowTheOwnerIs() {
    CopyPace pace = new CopyPace();
    pace.onAnswer(true, 80);
    IntStream.range(0, 100).forEach(answer -> pace.onAnswer(true, 1_500));

    assertThat(pace.bytes()).isEqualTo(16 << 10);
  }
}
