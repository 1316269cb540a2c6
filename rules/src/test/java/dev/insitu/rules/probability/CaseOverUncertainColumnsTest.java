package dev.insitu.rules.probability;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.insitu.rules.Evaluator;
import dev.insitu.rules.Event;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Script;
import dev.insitu.rules.Value;
import dev.insitu.rules.WorkBudget;
import java.util.List;
import org.junit.jupiter.api.Test;

class CaseOverUncertainColumnsTest {
  @Test
  void aChoiceIsTestedAnewForEachOutcomeOfABoolean() {
    assertThat(chanceOf("CASE WHEN risky THEN size ELSE 0 END > 1")).isCloseTo(0.3, within(1e-12));
  }

  @Test
  void andForEachPairOfOutcomesOfTwo() {
    assertThat(chanceOf("CASE WHEN risky AND remote THEN size ELSE 0 END > 1"))
        .isCloseTo(0.4 * 0.2 * 0.75, within(1e-12));
    assertThat(chanceOf("CASE WHEN risky AND NOT remote THEN size ELSE 0 END > 1"))
        .isCloseTo(0.4 * 0.8 * 0.75, within(1e-12));
  }

  private static double chanceOf(String where) {
    Rule rule =
        Script.parse(
                """
        CREATE STREAM s (risky UNCERTAIN BOOLEAN, remote UNCERTAIN BOOLEAN, size UNCERTAIN INT);
        CREATE RULE r ON s WITHIN 1 MINUTE WHERE %s
        HAVING COUNT(*) >= 1 WITH PROBABILITY >= 0.5"""
                    .formatted(where))
            .rules()
            .get(0);
    Value size =
        new Value.Choice(
            List.of(
                new Value.Outcome(new Value.Int(1), 0.25),
                new Value.Outcome(new Value.Int(2), 0.75)));
    Event event = new Event(0, "s0", List.of(new Value.Chance(0.4), new Value.Chance(0.2), size));
    return Evaluator.of(rule).probability(List.of(event), WorkBudget.of(1 << 20));
  }
}
