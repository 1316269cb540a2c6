package dev.insitu.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.DoubleRange;
import org.junit.jupiter.api.Test;

class LevelTest {
  @Test
  void theNamedLevelsHaveTheirWeights() {
    assertThat(Level.weight(Level.NONE)).isZero();
    assertThat(Level.weight(Level.WHOLE)).isEqualTo(1);
    assertThat(Level.weight(Level.UNLIMITED)).isInfinite();
  }

  @Test
  void aWeightlessEventStillNeedsALevel() {
    assertThat(Level.atLeast(0)).isEqualTo(Level.NONE + 1);
    assertThat(Level.atMost(0)).isEqualTo(Level.NONE);
    assertThat(Level.atMost(-1)).isEqualTo(Level.NONE);
  }

  @Test
  void theLeastChangeOfWeightAtABoundChangesTheLevel() {
    for (int level = 1; level < Level.UNLIMITED; level++) {
      double weight = Level.weight(level);
      assertThat(Level.atLeast(weight)).isEqualTo(level);
      assertThat(Level.atMost(weight)).isEqualTo(level);
      assertThat(Level.atLeast(Math.nextUp(weight))).isEqualTo(level + 1);
      assertThat(Level.atMost(Math.nextDown(weight))).isEqualTo(level - 1);
    }
  }

  @Property
  void roundingErrsOnTheSafeSideByLessThanALevel(
      @ForAll @DoubleRange(min = -30, max = 10) double exponent) {
    double weight = Math.pow(2, exponent);
    assertThat(weight)
        .isBetween(Level.weight(Level.atMost(weight)), Level.weight(Level.atLeast(weight)));
    assertThat(Level.atLeast(weight) - Level.atMost(weight)).isBetween(0, 1);
  }
}
