package dev.insitu.rules;

import static dev.insitu.rules.Budgets.ample;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import java.util.List;

/**
 * Replays the inputs kept in the resources, or with JAZZER_FUZZ=1 searches for new ones. That
 * search is off because it takes minutes and differs from run to run, so turn it on after a change
 * to the code that reads this input. See journal/match-semantics.md for its results.
 */
class ScriptFuzzTest {
  @FuzzTest(maxDuration = "10m")
  void anyTextIsRefusedWithAPlaceOrGivesUsableRules(byte[] bytes) {
    Script script;
    try {
      script = Script.parse(new String(bytes, UTF_8));
    } catch (RuleException refusal) {
      assertThat(refusal.line()).isPositive();
      assertThat(refusal.column()).isPositive();
      assertThat(refusal.reason()).isNotBlank();
      assertThat(refusal.hint()).isNotBlank();
      return;
    }
    for (Rule rule : script.rules()) {
      assertThat(Script.parseRule(rule.text(), script.streams())).isEqualTo(rule);
      List<Value> values = rule.stream().columns().stream().map(ScriptFuzzTest::sample).toList();
      Event event = new Event(0, "s0", values);
      assertThat(Evaluator.of(rule).probability(List.of(event), ample())).isBetween(0.0, 1.0);
      for (Filter filter : Filter.of(rule)) {
        assertThat(filter.weight(event)).isBetween(0.0, filter.heaviest());
        assertThat(filter.describe()).isNotBlank();
      }
    }
  }

  private static Value sample(Schema.Column column) {
    return switch (column.type()) {
      case TEXT, UNCERTAIN_TEXT -> new Value.Text("a");
      case INT, DECIMAL, UNCERTAIN_INT -> new Value.Int(3);
      case BOOLEAN -> new Value.Int(1);
      case UNCERTAIN_BOOLEAN -> new Value.Chance(0.5);
    };
  }
}
