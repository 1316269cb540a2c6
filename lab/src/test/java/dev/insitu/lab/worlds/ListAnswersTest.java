package dev.insitu.lab.worlds;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.reference.Lists;
import dev.insitu.reference.Reference;
import dev.insitu.rules.Evaluator;
import dev.insitu.rules.Event;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Script;
import dev.insitu.rules.Value;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Archives hold a list's answers, and pushes are matched by them, so no build may give others. */
class ListAnswersTest {
  private static final Set<String> HOT = Set.of("a");
  private static final Rule RULE =
      Script.parse(
              """
              CREATE STREAM calls (caller TEXT, premium UNCERTAIN BOOLEAN);
              CREATE LIST hot;
              CREATE RULE r ON calls PARTITION BY caller WITHIN 1 MINUTE
              WHERE CASE WHEN premium THEN 'a' ELSE 'b' END IN LIST hot
              HAVING COUNT(*) >= 1 WITH PROBABILITY >= 0.5;""")
          .rules()
          .get(0);

  @ParameterizedTest
  @ValueSource(doubles = {0, 0.25, 1})
  void anAnswerNamesAnImpossibleBranchTooWhichChangesNoProbability(double premium) {
    Event sent = new Event(0, "s0", List.of(new Value.Text("+1"), new Value.Chance(premium)));

    Value bySite = RULE.stream().columns().get(2).test().answer(sent, HOT::contains);
    Event answered = new Lists(Map.of("hot", HOT)).answer(RULE.stream(), sent);

    assertThat(bySite).isEqualTo(new Value.Text("1:a")).isEqualTo(answered.value(2));
    assertThat(new Reference(RULE).probability(List.of(answered))).isEqualTo(premium);
    assertThat(Evaluator.of(RULE).isRelevant(answered)).isEqualTo(premium > 0);
  }
}
