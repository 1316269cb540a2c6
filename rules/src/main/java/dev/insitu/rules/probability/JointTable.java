package dev.insitu.rules.probability;

import dev.insitu.rules.Event;
import dev.insitu.rules.Expressions;
import dev.insitu.rules.Predicate;
import dev.insitu.rules.Rule.Aggregate;
import dev.insitu.rules.Rule.Bound;
import dev.insitu.rules.Rule.Demand;
import dev.insitu.rules.Schema;
import dev.insitu.rules.WorkBudget;
import dev.insitu.rules.probability.numbers.PagedGroups;
import dev.insitu.rules.probability.predicates.Condition;
import dev.insitu.rules.probability.predicates.Odds;
import dev.insitu.rules.probability.totals.EventSeries;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * The joint distribution of several totals, each with a filter of its own and capped at its need.
 *
 * <p>A state is a number with one digit for each total. All COUNT(DISTINCT) count the same thing,
 * and events with the same value of it are taken together. So such a digit is twice the total, plus
 * 1 if the value in hand has been counted.
 */
final class JointTable {
  /** Less than 1e-14 is lost in 10^10 steps by dropping states that are less likely than this. */
  private static final double NEGLIGIBLE = 1e-24;

  private static final int DIGIT_UNITS = 6;

  private final Odds odds;
  private final List<Bound> bounds;
  private final Condition[] filters;
  private final boolean[] distinct;
  private final int[] radixes;
  private final int states;

  /** The {@link #odds} may be those of more bounds than these. */
  JointTable(Odds odds, List<Bound> bounds) {
    this.odds = odds;
    this.bounds = bounds;
    filters = new Condition[bounds.size()];
    distinct = new boolean[bounds.size()];
    radixes = new int[bounds.size()];
    for (int i = 0; i < radixes.length; i++) {
      filters[i] = odds.condition(bounds.get(i).filter());
      distinct[i] = bounds.get(i).demand().aggregate() == Aggregate.COUNT_DISTINCT;
      radixes[i] = (int) states(List.of(bounds.get(i)));
    }
    states = (int) states(bounds);
  }

  static double states(List<Bound> bounds) {
    return bounds.stream()
        .map(Bound::demand)
        .mapToDouble(
            it -> (it.atLeast() + 1.0) * (it.aggregate() == Aggregate.COUNT_DISTINCT ? 2 : 1))
        .reduce(1, (a, b) -> a * b);
  }

  /** The odds of the WHERE, with all that the bounds read settled. */
  static Odds odds(Schema stream, List<String> sites, Predicate where, List<Bound> bounds) {
    return new Odds(
        stream,
        sites,
        where,
        bounds.stream().map(bound -> bound.demand().value()).toList(),
        bounds.stream().map(Bound::filter).toList());
  }

  /** The probability of each set of bounds that are reached, with one bit for each bound. */
  double[] distribution(EventSeries window, WorkBudget work) {
    double[][] tables = new double[2][states];
    tables[0][0] = 1;
    forEachGroup(
        window,
        group -> {
          for (int i = 0; i < group.size(); i++) {
            step(tables[0], tables[1], ways(group.get(i), work), i == 0, work);
            Collections.swap(Arrays.asList(tables), 0, 1);
          }
        },
        work);
    double[] table = tables[0];
    work.charge((long) DIGIT_UNITS * radixes.length * states);
    double[] byReached = new double[1 << radixes.length];
    for (int state = 0; state < states; state++) {
      int reached = 0;
      for (int i = 0, rest = state; i < radixes.length; rest /= radixes[i++]) {
        reached |= rest % radixes[i] >= radixes[i] - (distinct[i] ? 2 : 1) ? 1 << i : 0;
      }
      byReached[reached] += table[state];
    }
    return byReached;
  }

  private void forEachGroup(EventSeries window, Consumer<List<Event>> taker, WorkBudget work) {
    Demand counted =
        bounds.stream()
            .map(Bound::demand)
            .filter(demand -> demand.aggregate() == Aggregate.COUNT_DISTINCT)
            .findFirst()
            .orElse(null);
    if (counted == null) {
      taker.accept(window);
      return;
    }
    Function<Event, Object> groupOf =
        event -> {
          work.charge(odds.cost(event));
          return Expressions.evaluate(counted.value(), event);
        };
    if (window.isPaged()) {
      PagedGroups.forEach(window.paged(), groupOf, taker, work);
    } else {
      window.stream()
          .collect(Collectors.groupingBy(groupOf, LinkedHashMap::new, Collectors.toList()))
          .values()
          .forEach(taker);
    }
  }

  /** The probability of each list of amounts that the event may add. */
  private Map<List<Integer>, Double> ways(Event event, WorkBudget work) {
    work.charge(odds.cost(event) * (2L + radixes.length));
    Map<List<Integer>, Double> ways = new LinkedHashMap<>();
    Integer[] amounts = new Integer[radixes.length];
    double passes =
        odds.forEachWay(
            event,
            (chance, world) -> {
              for (int i = 0; i < amounts.length; i++) {
                Demand demand = bounds.get(i).demand();
                long amount =
                    CertainTotal.amount(demand, Expressions.evaluate(demand.value(), world));
                amounts[i] = filters[i].holds(world) ? (int) amount : 0;
              }
              ways.merge(List.of(amounts), chance, Double::sum);
            });
    Arrays.fill(amounts, 0);
    ways.merge(List.of(amounts), 1 - passes, Double::sum);
    return ways;
  }

  private void step(
      double[] table,
      double[] next,
      Map<List<Integer>, Double> ways,
      boolean newGroup,
      WorkBudget work) {
    Arrays.fill(next, 0);
    ways.forEach(
        (amounts, chance) -> {
          int live = 0;
          for (int state = 0; state < states; state++) {
            if (table[state] >= NEGLIGIBLE) {
              next[add(state, amounts, newGroup)] += table[state] * chance;
              live++;
            }
          }
          work.charge(states + (long) DIGIT_UNITS * radixes.length * live);
        });
  }

  private int add(int state, List<Integer> amounts, boolean newGroup) {
    int next = 0;
    for (int i = 0, stride = 1; i < radixes.length; stride *= radixes[i++]) {
      int digit = state / stride % radixes[i];
      if (!distinct[i]) {
        digit += amounts.get(i);
      } else {
        digit &= newGroup ? ~1 : ~0;
        digit += amounts.get(i) > 0 && digit % 2 == 0 ? 3 : 0;
      }
      next += Math.min(digit, radixes[i] - 1) * stride;
    }
    return next;
  }
}
