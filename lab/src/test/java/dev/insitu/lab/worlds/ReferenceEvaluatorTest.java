package dev.insitu.lab.worlds;

import static dev.insitu.lab.worlds.Budgets.ample;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.insitu.reference.Reference;
import dev.insitu.rules.Evaluator;
import dev.insitu.rules.Event;
import dev.insitu.rules.Rule;
import java.util.List;
import net.jqwik.api.Assume;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

class ReferenceEvaluatorTest extends EvaluatorProperties {
  @Override
  boolean isRelevant(Rule rule, Event event) {
    return new Reference(rule).isRelevant(event);
  }

  @Override
  double probability(Rule rule, List<Event> window) {
    return new Reference(rule).probability(window);
  }

  @Property(tries = 1000, shrinking = ShrinkingMode.OFF)
  void agreesWithTheEngineOnWindowsTooLargeToEnumerate(@ForAll long seed) {
    Trial trial = Trial.of(seed, 60);
    List<Event> window = trial.relevant();
    Assume.that(!window.isEmpty());
    Reference reference = new Reference(trial.rule());
    Evaluator engine = Evaluator.of(trial.rule());
    assertThat(engine.probability(window, ample()))
        .as("%s on %s", trial.rule().text(), window)
        .isCloseTo(reference.probability(window), within(1e-12));
    assertThat(engine.isHit(window, ample())).isEqualTo(reference.isHit(window));
  }
}
