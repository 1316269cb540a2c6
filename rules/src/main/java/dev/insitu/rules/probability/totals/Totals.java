package dev.insitu.rules.probability.totals;

import dev.insitu.rules.Event;
import dev.insitu.rules.Expressions;
import dev.insitu.rules.Predicate;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Rule.Aggregate;
import dev.insitu.rules.Rule.Demand;
import dev.insitu.rules.Value;
import dev.insitu.rules.WorkBudget;
import dev.insitu.rules.probability.numbers.Accumulator;
import dev.insitu.rules.probability.numbers.Outcomes;
import dev.insitu.rules.probability.numbers.PagedGroups;
import dev.insitu.rules.probability.predicates.Odds;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One or more totals over the events that satisfy a predicate, each with the need that it has to
 * reach. At most one of them counts groups of events, such as those with the same site.
 */
public final class Totals {
  // A small result of a short window is worked out anew in less time than a checkpoint takes.
  private static final int SHORTEST_SLIDING = 32;
  private static final int MOST_UNKEPT_CELLS = 64;

  private final Subject subject;
  private final Odds odds;
  private final List<Demand> demands;
  private final int[] needs;
  private final int groupCount;
  private final Function<Event, Object> groupOf;

  /**
   * The totals of a subject.
   *
   * @param groupOf the value that the COUNT_DISTINCT among the demands counts, if there is one
   */
  Totals(Subject subject, Odds odds, Function<Event, Object> groupOf) {
    this.subject = subject;
    this.odds = odds;
    this.demands = subject.demands();
    this.groupOf = groupOf;
    needs = new int[demands.size()];
    int distinct = -1;
    for (int i = 0; i < needs.length; i++) {
      needs[i] = Math.toIntExact(demands.get(i).atLeast());
      distinct = demands.get(i).aggregate() == Aggregate.COUNT_DISTINCT ? i : distinct;
    }
    groupCount = distinct;
  }

  /**
   * The totals of a HAVING's demands. The odds are those of the WHERE, and settle the summed
   * columns.
   */
  public static Totals of(Rule rule, Predicate where, Odds odds, List<Demand> demands) {
    Predicate.Operand counted =
        demands.stream()
            .filter(demand -> demand.aggregate() == Aggregate.COUNT_DISTINCT)
            .map(Demand::value)
            .findAny()
            .orElse(Count.SITE);
    return new Totals(
        new Subject(rule, where, demands),
        odds,
        counted.equals(Count.SITE) ? Event::site : event -> Expressions.evaluate(counted, event));
  }

  /** Accumulates a window. The result is valid until the next call for this kind. */
  <A extends Accumulator<A>> A over(
      EventSeries window, CheckpointCache.Kind<A> kind, WorkBudget work) {
    if (window.isPaged()) {
      return window.folded(
          List.of(subject, kind.name()),
          events -> PagedTotals.over(this, events, kind, work),
          A::cells);
    }
    Contributions events = contributions(window, work);
    return window.size() < SHORTEST_SLIDING && kind.mostCells() <= MOST_UNKEPT_CELLS
        ? events.addTo(kind.empty().apply(events), window.from(), window.until(), work)
        : window.checkpoints().over(events, window.from(), window.until(), kind, work);
  }

  /** Of the whole series, which must not be paged. */
  Contributions contributions(EventSeries window, WorkBudget work) {
    return window.reading(
        subject, Contributions.class, whole -> new Contributions(this, whole, work));
  }

  /** The joint distribution on a window. It is valid until the next call for this grid. */
  public Distribution distribution(EventSeries window, Distribution.Grid grid, WorkBudget work) {
    return over(window, Distribution.kind(this, grid), work);
  }

  int[] needs() {
    return needs;
  }

  /** The position of the total that counts groups, or -1. */
  int groupCount() {
    return groupCount;
  }

  /** The event's group. Null if no total counts groups, or if the counted value is missing. */
  @Nullable Object groupOf(Event event) {
    Object group = groupCount < 0 ? null : groupOf.apply(event);
    return group instanceof Value.Absent ? null : group;
  }

  /** The same as a function. */
  Function<Event, @Nullable Object> grouping() {
    return groupOf == PagedGroups.BY_TIME ? groupOf : this::groupOf;
  }

  /** Lists what the event may add to the totals, leaving out the one that counts groups. */
  void list(Event event, Outcomes outcomes, WorkBudget work) {
    work.charge(odds.cost(event));
    outcomes.clear();
    odds.forEachWay(
        event,
        (chance, world) -> {
          int outcome = outcomes.add(chance);
          for (int i = 0; i < needs.length; i++) {
            Demand demand = demands.get(i);
            outcomes.setAmount(
                outcome,
                i,
                switch (demand.aggregate()) {
                  case COUNT -> 1;
                  case COUNT_DISTINCT -> 0;
                  case SUM -> Odds.amount(world, demand.value(), needs[i]);
                });
          }
        });
  }
}
