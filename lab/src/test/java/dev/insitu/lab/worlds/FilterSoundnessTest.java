package dev.insitu.lab.worlds;

import static org.assertj.core.api.Assertions.assertThat;

import dev.insitu.rules.Evaluator;
import dev.insitu.rules.Event;
import dev.insitu.rules.Filter;
import dev.insitu.rules.Rule;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import net.jqwik.api.Assume;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.PropertyDefaults;
import net.jqwik.api.ShrinkingMode;

/**
 * No filter rules a hit out. Each window is tried under the highest threshold that leaves it a hit,
 * where a filter has the least room.
 */
@PropertyDefaults(tries = 4000, shrinking = ShrinkingMode.OFF)
class FilterSoundnessTest {
  @Property
  void everyHitWeighsAtLeastOne(@ForAll long seed) {
    Trial trial = Trial.of(seed, 12);
    List<Event> window = trial.relevant();
    for (Filter filter : Filter.of(barelyHit(trial, window))) {
      assertThat(window.stream().mapToDouble(filter::weight).sum())
          .as("%s: %s on %s", trial.rule().text(), filter.describe(), window)
          .isGreaterThanOrEqualTo(1);
      assertThat(window.stream().map(filter::weight))
          .allMatch(weight -> weight >= 0 && weight <= filter.heaviest());
    }
  }

  @Property
  void aHitMayHitWhicheverOfItsEventsAreUnseen(@ForAll long seed) {
    Trial trial = Trial.of(seed, 12);
    List<Event> window = trial.relevant();
    for (Filter filter : Filter.of(barelyHit(trial, window))) {
      for (double unseenShare : new double[] {0, 0.1, 0.2, 0.3, 0.5, 0.8, 1}) {
        List<Event> known = new ArrayList<>();
        Map<String, Double> unseen = new HashMap<>();
        for (Event event : window) {
          if (trial.random().nextDouble() < unseenShare) {
            unseen.merge(event.site(), filter.weight(event), Double::sum);
          } else {
            known.add(event);
          }
        }
        assertThat(filter.mayHit(known, unseen))
            .as("%s: %s on %s and %s", trial.rule().text(), filter.describe(), known, unseen)
            .isTrue();
      }
    }
  }

  @Property(tries = 1000)
  void withNothingUnseenMayHitIsIsHit(@ForAll long seed) {
    Trial trial = Trial.of(seed, 12);
    List<Event> window = trial.relevant();
    for (Filter filter : Filter.of(trial.rule())) {
      assertThat(filter.mayHit(window, Map.of()))
          .isEqualTo(Evaluator.of(trial.rule()).isHit(window));
    }
  }

  private static Rule barelyHit(Trial trial, List<Event> window) {
    double probability = Evaluator.of(trial.rule()).probability(window);
    Rule rule = trial.withThreshold(probability + 0.99 * Rule.TOLERANCE);
    Assume.that(Evaluator.of(rule).isHit(window));
    return rule;
  }
}
