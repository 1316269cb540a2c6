package dev.insitu.lab.worlds;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.insitu.rules.Event;
import dev.insitu.rules.Rule;
import java.util.List;
import net.jqwik.api.Assume;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/** What any evaluator must have in common with the enumeration of possible worlds. */
abstract class EvaluatorProperties {
  abstract boolean isRelevant(Rule rule, Event event);

  abstract double probability(Rule rule, List<Event> window);

  @Property(tries = 2000, shrinking = ShrinkingMode.OFF)
  void anEventIsRelevantIfItCountsInSomeWorld(@ForAll long seed) {
    Trial trial = Trial.of(seed, 10);
    assertThat(trial.events().stream().filter(event -> isRelevant(trial.rule(), event)))
        .as(trial.rule().text())
        .containsExactlyElementsOf(trial.relevant());
  }

  @Property(tries = 4000, shrinking = ShrinkingMode.OFF)
  void probabilityIsTheWeightOfTheWorldsInWhichTheRuleHolds(@ForAll long seed) {
    Trial trial = Trial.of(seed, 20);
    List<Event> window = trial.enumerable();
    Assume.that(!window.isEmpty());
    assertThat(probability(trial.rule(), window))
        .as("%s on %s", trial.rule().text(), window)
        .isCloseTo(PossibleWorlds.probability(trial.rule(), window), within(1e-12));
  }
}
