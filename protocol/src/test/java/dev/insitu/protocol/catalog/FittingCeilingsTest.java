package dev.insitu.protocol.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.rules.Script;
import org.junit.jupiter.api.Test;

class FittingCeilingsTest {
  @Test
  void onlyTheHigherBoundFitsTheOthersCeilings() {
    LaneRule lower = having("COUNT(DISTINCT n) >= 20");
    LaneRule higher = having("COUNT(DISTINCT n) >= 30");

    assertThat(higher.fitsCeilingsOf(lower)).isTrue();
    assertThat(lower.fitsCeilingsOf(higher)).isFalse();
  }

  @Test
  void aChoiceOfBoundsDoesNotFitCeilingsThatCountEqualValuesOnce() {
    LaneRule choice =
        having("COUNT(DISTINCT n) >= 500 OR (COUNT(DISTINCT n) >= 20 AND MAX(n) > 2)");

    assertThat(choice.fitsCeilingsOf(having("COUNT(DISTINCT n) >= 20"))).isFalse();
  }

  private static LaneRule having(String test) {
    String script =
        """
        CREATE STREAM s (k TEXT, n INT);
        CREATE RULE r ON s PARTITION BY k WITHIN 2 DAYS HAVING %s
        WITH PROBABILITY >= 0.9 SETTLE 1 SECOND
        """
            .formatted(test);
    return LaneRule.alone(Script.parse(script).rules().get(0));
  }
}
