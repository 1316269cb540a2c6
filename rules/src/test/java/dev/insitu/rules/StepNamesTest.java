package dev.insitu.rules;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.rules.probability.patterns.StepNames;
import java.util.List;
import org.junit.jupiter.api.Test;

class StepNamesTest {
  @Test
  void theMatchGoesByTheOrderOfItsStepsAndNotByWhatIsLikeliest() {
    Rule rule = Calls.rule("PATTERN (away dear) DEFINE away AS abroad, dear AS premium", 0.1);
    Event first = call(1, 0.9, 0.4);
    Event second = call(2, 0.5, 0.8);
    Event spare = call(3, 0.1, 0.2);

    assertThat(new StepNames(rule).of(List.of(second, first, spare)))
        .containsExactly("dear", "away", "away");
  }

  @Test
  void permutedStepsTakeTheirLikeliestOrder() {
    Rule rule =
        Calls.rule("PATTERN (any PERMUTE(away, dear)) DEFINE away AS abroad, dear AS premium", 0.1);

    assertThat(new StepNames(rule).of(List.of(call(1, 1, 1), call(2, 0.9, 0.95), call(3, 0, 0.5))))
        .containsExactly("any", "dear", "away");
  }

  @Test
  void aRuleOfTotalsHasNoSteps() {
    assertThat(new StepNames(Calls.ROAMING).of(List.of(call(1, 1, 1)))).isEmpty();
  }

  private static Event call(long time, double premium, double abroad) {
    return Calls.call(time, "s0", "+1", 60, premium, abroad);
  }
}
