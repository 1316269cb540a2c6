package dev.insitu.rules.probability;

import dev.insitu.rules.Event;
import dev.insitu.rules.Predicate;
import dev.insitu.rules.Rule;
import dev.insitu.rules.Rule.Aggregate;
import dev.insitu.rules.Rule.Demand;
import dev.insitu.rules.WorkBudget;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * The probability that several demands hold at once, from the joint distribution of their totals.
 * The first demand's total runs along a {@link Band}. The others' totals are the digits of a row
 * number, and only rows that have mass exist.
 *
 * <p>Events are taken one value of the COUNT(DISTINCT) at a time, so that the only memory needed is
 * whether the current value has been counted yet.
 */
final class JointTotals {
  private static final int ROW_UNITS = 64;

  private final List<Demand> demands;
  private final int[] needs;
  private final Odds odds;
  private final WorkBudget work;
  private final Deque<Band> spareBands = new ArrayDeque<>();

  JointTotals(Rule rule, Predicate where, List<Demand> demands, WorkBudget work) {
    this.work = work;
    this.demands = demands;
    needs = demands.stream().mapToInt(demand -> Math.toIntExact(demand.atLeast())).toArray();
    odds = new Odds(rule, where, Demands.summedColumns(demands));
  }

  double probability(List<Event> events) {
    Map<Integer, Band> rows = new LinkedHashMap<>();
    row(rows, 0).add(0, 1);
    for (List<Event> group : groups(events)) {
      rows = after(rows, group);
    }
    Band full = rows.get(advance(0, needs));
    double total = rows.values().stream().mapToDouble(Band::total).sum();
    return full == null ? 0 : full.reached() / total;
  }

  /** The largest group comes first, while there are few rows to update. */
  private List<List<Event>> groups(List<Event> events) {
    for (Demand demand : demands) {
      if (demand.aggregate() == Aggregate.COUNT_DISTINCT) {
        Function<Event, Object> valueOf = Count.byColumn(demand.column());
        Map<Object, List<Event>> byValue = new LinkedHashMap<>();
        for (Event event : events) {
          byValue.computeIfAbsent(valueOf.apply(event), value -> new ArrayList<>()).add(event);
        }
        List<List<Event>> groups = new ArrayList<>(byValue.values());
        groups.sort(Comparator.comparingInt(group -> -group.size()));
        return groups;
      }
    }
    return events.stream().map(List::of).toList();
  }

  /**
   * The worlds in which no event of the group has counted yet are {@code before}, scaled by {@code
   * uncounted}. The rest are in {@code counted}.
   */
  private Map<Integer, Band> after(Map<Integer, Band> before, List<Event> group) {
    Map<Integer, Band> counted = new LinkedHashMap<>();
    double uncounted = 1;
    for (Event event : group) {
      Map<Integer, Band> next = new LinkedHashMap<>();
      double misses = 1 - addWays(event, before, uncounted, counted, next);
      add(counted, new int[needs.length], misses, next);
      release(counted);
      counted = trimmed(next);
      uncounted *= misses;
    }
    add(before, new int[needs.length], uncounted, counted);
    release(before);
    return counted;
  }

  private double addWays(
      Event event,
      Map<Integer, Band> before,
      double uncounted,
      Map<Integer, Band> counted,
      Map<Integer, Band> next) {
    work.charge(odds.cost(event));
    return odds.forEachWay(
        event,
        (chance, world) -> {
          add(before, amounts(world, 1), uncounted * chance, next);
          add(counted, amounts(world, 0), chance, next);
        });
  }

  private int[] amounts(World world, int newValues) {
    int[] amounts = new int[needs.length];
    for (int i = 0; i < needs.length; i++) {
      Demand demand = demands.get(i);
      amounts[i] =
          switch (demand.aggregate()) {
            case COUNT -> 1;
            case COUNT_DISTINCT -> Count.isCounted(world.value(demand.column())) ? newValues : 0;
            case SUM -> Odds.amount(world, demand.column(), needs[i]);
          };
    }
    return amounts;
  }

  private void add(Map<Integer, Band> from, int[] amounts, double scale, Map<Integer, Band> to) {
    if (scale >= Band.NEGLIGIBLE) {
      work.charge((long) ROW_UNITS * from.size());
      from.forEach(
          (number, band) -> row(to, advance(number, amounts)).add(band, amounts[0], scale));
    }
  }

  /** The number of the row that these amounts lead to. */
  private int advance(int number, int[] amounts) {
    int advanced = 0;
    int place = 1;
    for (int i = 1; i < needs.length; i++) {
      int total = number / place % (needs[i] + 1);
      advanced += place * Math.min(needs[i], total + amounts[i]);
      place *= needs[i] + 1;
    }
    return advanced;
  }

  private Band row(Map<Integer, Band> rows, int number) {
    return rows.computeIfAbsent(
        number,
        absent -> (spareBands.isEmpty() ? new Band(work) : spareBands.pop()).reset(needs[0]));
  }

  private static Map<Integer, Band> trimmed(Map<Integer, Band> rows) {
    rows.values().forEach(Band::trim);
    rows.values().removeIf(Band::isNegligible);
    return rows;
  }

  private void release(Map<Integer, Band> rows) {
    spareBands.addAll(rows.values());
  }
}
