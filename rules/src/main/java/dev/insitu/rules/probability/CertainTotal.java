package dev.insitu.rules.probability;

import dev.insitu.rules.Event;
import dev.insitu.rules.Expressions;
import dev.insitu.rules.Numbers;
import dev.insitu.rules.PagedList;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Value;
import dev.insitu.rules.WorkBudget;
import dev.insitu.rules.probability.numbers.PagedGroups;
import dev.insitu.rules.probability.predicates.Odds;
import dev.insitu.rules.probability.totals.EventSeries;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * Tells which windows of a series reach a demand that reads nothing uncertain. One pass finds, for
 * each event, the latest one from which the demand is reached. So the size of the need costs
 * nothing.
 */
final class CertainTotal {
  private static final int EVENT_UNITS = 60;

  /** For each last event, the first position from which the events fall short. */
  private final int[] shortFrom;

  /** The demand must need at least 1. */
  CertainTotal(Odds odds, Rule.Demand demand, List<Event> events, WorkBudget work) {
    shortFrom = new int[events.size()];
    boolean distinct = demand.aggregate() == Rule.Aggregate.COUNT_DISTINCT;
    Value[] values = new Value[events.size()];
    Map<Value, Integer> occurrences = new HashMap<>();
    long lack = demand.atLeast();
    int first = 0;
    for (int last = 0; last < values.length; last++) {
      work.charge(EVENT_UNITS);
      Event event = events.get(last);
      values[last] =
          odds.chance(event, work) == 0
              ? Value.ABSENT
              : Expressions.evaluate(demand.value(), event);
      if (!distinct || occurrences.merge(values[last], 1, Integer::sum) == 1) {
        lack -= amount(demand, values[last]);
      }
      for (; lack <= 0; first++) {
        if (!distinct || occurrences.merge(values[first], -1, Integer::sum) == 0) {
          lack += amount(demand, values[first]);
        }
      }
      shortFrom[last] = first;
    }
  }

  /** What a value adds to the total, if it is not a repeat under DISTINCT. */
  static long amount(Rule.Demand demand, Value value) {
    if (demand.aggregate() == Rule.Aggregate.SUM) {
      return Numbers.amount(value, demand.atLeast());
    }
    return value instanceof Value.Absent ? 0 : 1;
  }

  /** The window must not be empty. */
  boolean isReached(EventSeries window) {
    return window.from() < shortFrom[window.until() - 1];
  }

  /** The same for one window, of which little is held. */
  static boolean isReached(
      Odds odds, Rule.Demand demand, PagedList<Event> events, WorkBudget work) {
    Function<Event, Value> valueOf =
        event ->
            odds.chance(event, work) == 0
                ? Value.ABSENT
                : Expressions.evaluate(demand.value(), event);
    long[] lack = {demand.atLeast()};
    if (demand.aggregate() == Rule.Aggregate.COUNT_DISTINCT) {
      PagedGroups.summarize(
          events,
          valueOf::apply,
          valueOf,
          (first, repeat) -> first,
          value -> lack[0] -= amount(demand, value),
          work);
    } else {
      for (int event = 0; event < events.size() && lack[0] > 0; event++) {
        work.charge(EVENT_UNITS);
        lack[0] -= amount(demand, valueOf.apply(events.get(event)));
      }
    }
    return lack[0] <= 0;
  }
}
