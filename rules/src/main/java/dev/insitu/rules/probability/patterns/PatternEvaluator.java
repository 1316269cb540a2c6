package dev.insitu.rules.probability.patterns;

import dev.insitu.rules.Evaluator;
import dev.insitu.rules.Event;
import dev.insitu.rules.EventBlock;
import dev.insitu.rules.Predicate;
import dev.insitu.rules.Rule;
import dev.insitu.rules.WorkBudget;
import dev.insitu.rules.probability.numbers.Threshold;
import dev.insitu.rules.probability.predicates.Columns;
import dev.insitu.rules.probability.predicates.Odds;
import dev.insitu.rules.probability.totals.EventSeries;
import java.util.BitSet;
import java.util.List;

/**
 * Evaluates a pattern. In any one world it is best to take each step as early as possible, so a
 * world's whole past comes down to the number of steps taken. At each instant a world asks about
 * its next step only. That is why an event that could satisfy several steps, even through the same
 * uncertain column, needs no joint distribution.
 */
public final class PatternEvaluator implements Evaluator {
  private final Rule rule;
  private final String name;
  private final Threshold threshold;
  private final List<Predicate> predicates;
  private final Odds[] odds;

  /** For each step, the position of its predicate among the different ones. */
  private final int[] predicateOfStep;

  public PatternEvaluator(Rule rule, Rule.Pattern pattern) {
    this.rule = rule;
    name = rule.text().intern();
    threshold = Threshold.of(rule);
    List<Predicate> steps = pattern.steps().stream().map(Rule.Step::predicate).toList();
    predicates = steps.stream().distinct().toList();
    odds = predicates.stream().map(predicate -> new Odds(rule, predicate)).toArray(Odds[]::new);
    predicateOfStep = steps.stream().mapToInt(predicates::indexOf).toArray();
  }

  @Override
  public boolean isRelevant(Event event) {
    for (Odds step : odds) {
      if (step.chance(event) > 0) {
        return rule.hasKey(event);
      }
    }
    return false;
  }

  @Override
  public long relevant(EventBlock block, long rows) {
    long relevant = 0;
    for (Odds step : odds) {
      relevant |= step.possible(block, rows & ~relevant);
    }
    return relevant;
  }

  @Override
  public BitSet columns() {
    BitSet columns = new BitSet();
    predicates.forEach(predicate -> columns.or(Columns.of(predicate)));
    return columns;
  }

  @Override
  public double probability(List<Event> events, WorkBudget work) {
    EventSeries window = EventSeries.of(events);
    if (window.isPaged()) {
      StepChances.Chance chance =
          (step, position, event) -> odds[predicateOfStep[step]].chance(event, work);
      return window.folded(
          name, paged -> StepChances.fold(predicateOfStep.length, paged, chance, work));
    }
    return window
        .reading(
            name, StepChances.class, whole -> new StepChances(odds, predicateOfStep, whole, work))
        .probability(window.from(), window.until(), work);
  }

  @Override
  public boolean isHit(List<Event> events, WorkBudget work) {
    return probability(events, work) >= threshold.exact();
  }
}
