package dev.insitu.reference;

import dev.insitu.rules.Event;
import dev.insitu.rules.Predicate;
import dev.insitu.rules.Rule;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/**
 * A pattern holds exactly if taking each step at its first opportunity gets through all of them. At
 * one instant that walk looks at a single step, chosen by earlier events alone, so it doesn't
 * matter how the steps of one event are correlated.
 */
final class PatternModel implements Model {
  private final Worlds[] steps;
  private final Worlds anyStep;
  private final double[] repeats;

  PatternModel(Rule.Pattern pattern) {
    List<Predicate> predicates = pattern.steps().stream().map(Rule.Step::predicate).toList();
    steps = predicates.stream().map(Worlds::new).toArray(Worlds[]::new);
    anyStep = new Worlds(predicates.stream().reduce(Predicate.Or::new).orElseThrow());
    repeats =
        predicates.stream().mapToDouble(step -> Collections.frequency(predicates, step)).toArray();
  }

  @Override
  public double chance(Event event) {
    return anyStep.chance(event);
  }

  @Override
  public double[] needs() {
    return repeats.clone();
  }

  @Override
  public double[] supplies(Event event) {
    double[] chances = new double[steps.length];
    Arrays.setAll(chances, step -> steps[step].chance(event));
    return chances;
  }

  @Override
  public double probability(List<Event> window) {
    double[] taken = new double[steps.length + 1];
    taken[0] = 1;
    for (int from = 0, to = 0; from < window.size(); from = to) {
      while (to < window.size() && window.get(to).time() == window.get(from).time()) {
        to++;
      }
      // Later steps go first, so that no world takes two steps at one instant.
      for (int step = steps.length - 1; step >= 0; step--) {
        double stays = 1;
        for (Event event : window.subList(from, to)) {
          stays *= 1 - steps[step].chance(event);
        }
        taken[step + 1] += taken[step] * (1 - stays);
        taken[step] *= stays;
      }
    }
    return taken[steps.length];
  }
}
