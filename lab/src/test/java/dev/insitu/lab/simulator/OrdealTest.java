package dev.insitu.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.lab.history.Checker;
import dev.insitu.lab.history.Violation;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A sample of what {@code insitu ordeal} runs by the thousand. */
class OrdealTest {
  static LongStream seeds() {
    return LongStream.range(0, 30);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyPromiseHoldsWhileFaultsBeginApart(long seed) {
    assertThat(new Ordeal(seed, true, null).run().verdict().violations()).isEmpty();
  }

  /** The delays of two faults that strike together add up, and can pass 2 s: see docs/faults.md. */
  @ParameterizedTest
  @MethodSource("seeds")
  void faultsThatStrikeTogetherCostOnlyTime(long seed) {
    Checker.Verdict verdict = new Ordeal(seed, false, null).run().verdict();

    assertThat(verdict.violations()).allMatch(violation -> violation.kind() == Violation.Kind.LATE);
    assertThat(verdict.slowestAlertMs()).isLessThan(4_000);
  }

  @Test
  void aSeedReplaysExactly() {
    for (long seed = 0; seed < 4; seed++) {
      assertThat(new Ordeal(seed, false, null).run().fingerprint())
          .isEqualTo(new Ordeal(seed, false, null).run().fingerprint());
    }
  }
}
