package dev.insitu.protocol.bounds;

import static org.assertj.core.api.Assertions.assertThat;

import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.DoubleRange;
import org.junit.jupiter.api.Test;

class WeightLevelTest {
  @Test
  void theNamedLevelsHaveTheirWeights() {
    assertThat(WeightLevel.weight(WeightLevel.NONE)).isZero();
    assertThat(WeightLevel.weight(WeightLevel.WHOLE)).isEqualTo(1);
    assertThat(WeightLevel.weight(WeightLevel.UNLIMITED)).isInfinite();
  }

  @Test
  void aWeightlessEventStillNeedsALevel() {
    assertThat(WeightLevel.atLeast(0)).isEqualTo(WeightLevel.NONE + 1);
    assertThat(WeightLevel.atMost(0)).isEqualTo(WeightLevel.NONE);
    assertThat(WeightLevel.atMost(-1)).isEqualTo(WeightLevel.NONE);
  }

  @Test
  void theLeastChangeOfWeightAtABoundChangesTheLevel() {
    for (int level = 1; level < WeightLevel.UNLIMITED; level++) {
      double weight = WeightLevel.weight(level);
      assertThat(WeightLevel.atLeast(weight)).isEqualTo(level);
      assertThat(WeightLevel.atMost(weight)).isEqualTo(level);
      assertThat(WeightLevel.atLeast(Math.nextUp(weight))).isEqualTo(level + 1);
      assertThat(WeightLevel.atMost(Math.nextDown(weight))).isEqualTo(level - 1);
    }
  }

  @Property
  void roundingErrsOnTheSafeSideByLessThanALevel(
      @ForAll @DoubleRange(min = -30, max = 10) double exponent) {
    double weight = Math.pow(2, exponent);
    assertThat(weight)
        .isBetween(
            WeightLevel.weight(WeightLevel.atMost(weight)),
            WeightLevel.weight(WeightLevel.atLeast(weight)));
    assertThat(WeightLevel.atLeast(weight) - WeightLevel.atMost(weight)).isBetween(0, 1);
  }
}
