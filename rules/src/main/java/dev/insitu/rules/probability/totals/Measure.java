package dev.insitu.rules.probability.totals;

import dev.insitu.rules.Event;
import dev.insitu.rules.EventBlock;
import dev.insitu.rules.Predicate;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Rule.Aggregate;
import dev.insitu.rules.Rule.Demand;
import dev.insitu.rules.WorkBudget;
import dev.insitu.rules.probability.numbers.Moments;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** A total over a window's events that reaches its need in every world in which a rule holds. */
public sealed interface Measure permits Count, Sum {
  /** One for each demand that can fail, or for each different step; the highest need first. */
  static List<Measure> of(Rule rule) {
    List<Measure> measures = new ArrayList<>();
    if (rule.body() instanceof Rule.Having having) {
      for (Demand demand : Demands.binding(having.demands())) {
        measures.add(
            demand.aggregate() == Aggregate.SUM
                ? new Sum(rule, having.where(), demand)
                : Count.of(rule, having.where(), demand));
      }
    } else {
      List<Rule.Step> steps = ((Rule.Pattern) rule.body()).steps();
      for (Predicate predicate : steps.stream().map(Rule.Step::predicate).distinct().toList()) {
        measures.add(
            Count.of(rule, steps.stream().filter(s -> s.predicate().equals(predicate)).toList()));
      }
      measures.sort(Comparator.comparingInt(Measure::need).reversed());
    }
    return List.copyOf(measures);
  }

  /** At least 1. */
  int need();

  /** No less than what the event adds on average, counting nothing beyond the need. */
  double expected(Event event);

  /** The same for each of these rows. */
  void expected(EventBlock block, long rows, double[] amounts);

  /** The total over these events. */
  Tally tally(List<Event> events, WorkBudget work);

  /** A total over these events that is never less. */
  RoughTally roughTally(List<Event> events, WorkBudget work);

  /** Those of the event's term in such a total. */
  Moments roughMoments(Event event, WorkBudget work);

  /** The chance that the event adds anything. */
  double chance(Event event);

  /** What is totalled. Measures with equal subjects differ only in their needs. */
  Subject subject();

  /** The same for people. Different measures may have the same name. */
  String name();
}
