package dev.insitu.lab.worlds;

import static dev.insitu.lab.worlds.Budgets.ample;
import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.rules.Evaluator;
import dev.insitu.rules.Event;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Script;
import dev.insitu.rules.Value;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

class EngineEvaluatorTest extends EvaluatorProperties {
  @Override
  boolean isRelevant(Rule rule, Event event) {
    return Evaluator.of(rule).isRelevant(event);
  }

  /** Evaluates as a coordinator does: after other windows, and without the unread columns. */
  @Override
  double probability(Rule rule, List<Event> window) {
    Evaluator evaluator = Evaluator.of(rule);
    evaluator.probability(window.subList(1, window.size()), ample());
    return evaluator.probability(
        window.stream().map(event -> keepOnly(evaluator.columns(), event)).toList(), ample());
  }

  @Property(tries = 3000, shrinking = ShrinkingMode.OFF)
  void isHitAgreesWithProbabilityOnBothSidesOfTheThreshold(@ForAll long seed) {
    Trial trial = Trial.of(seed, 30);
    List<Event> window = trial.relevant();
    double probability = Evaluator.of(trial.rule()).probability(window, ample());
    for (double offset : new double[] {-0.3, -0.01, 0, 0.9e-12, 1.1e-12, 1e-6, 0.01, 0.3}) {
      Rule rule = trial.withThreshold(probability + offset);
      assertThat(Evaluator.of(rule).isHit(window, ample()))
          .as("%s at %s on %s", rule.text(), rule.threshold(), window)
          .isEqualTo(probability >= rule.threshold() - Rule.TOLERANCE);
    }
  }

  @Property(tries = 500, shrinking = ShrinkingMode.OFF)
  void aRulesTextParsesToAnEqualRule(@ForAll long seed) {
    Rule rule = Trial.of(seed, 1).rule();
    assertThat(Script.parseRule(rule.text(), rule.stream().sources())).isEqualTo(rule);
  }

  static Event keepOnly(BitSet columns, Event event) {
    List<Value> values =
        IntStream.range(0, event.values().size())
            .mapToObj(column -> columns.get(column) ? event.values().get(column) : Value.ABSENT)
            .toList();
    return new Event(event.time(), event.site(), values);
  }
}
