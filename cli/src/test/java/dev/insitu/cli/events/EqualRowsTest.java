package dev.insitu.cli.events;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EqualRowsTest {
  @ParameterizedTest
  @ValueSource(ints = {100, 1_000_000})
  void countsAreExactBeyondWhatTheHeapHolds(int disorder) throws IOException {
    Random random = new Random(1);
    int rows = 1_500_000;
    long[] fingerprints = random.longs(rows + disorder).toArray();
    int[] due = new int[fingerprints.length];
    int wrong = 0;
    try (EqualRows counts = new EqualRows()) {
      for (int n = 0; n < rows; n++) {
        int row = n + random.nextInt(disorder);
        wrong += counts.add(fingerprints[row], Integer.toString(row / 10)) == due[row]++ ? 0 : 1;
      }
    }
    assertThat(wrong).isZero();
  }
}
