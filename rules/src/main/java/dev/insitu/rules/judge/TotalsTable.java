package dev.insitu.rules.judge;

import dev.insitu.rules.Aggregation;
import dev.insitu.rules.Event;
import dev.insitu.rules.Expressions;
import dev.insitu.rules.Numbers;
import dev.insitu.rules.PagedList;
import dev.insitu.rules.Predicate;
import dev.insitu.rules.Value;
import dev.insitu.rules.WorkBudget;
import dev.insitu.rules.probability.TableSize;
import dev.insitu.rules.probability.numbers.PagedGroups;
import dev.insitu.rules.probability.predicates.Condition;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Carries the joint distribution of uncertain totals through one window. The widest sum or count
 * runs along a {@link TotalRow}, and there is a row for each combination of the others.
 *
 * <p>Totals are merged once they are so far beyond their {@link Aggregation}'s range that the
 * remaining events can't bring them back.
 */
final class TotalsTable {
  private static final long UNITS_A_ROW = 300;
  private static final long UNITS_A_CELL = 3;

  /** A row takes as much memory as so many cells. */
  private static final int CELLS_A_ROW = 16;

  /**
   * A table that outgrows its room is split, and the parts are carried on in turn, in less room.
   */
  private static final long LEAST_ROOM = 1 << 10;

  private static final Value NOTHING = new Value.Int(0);

  /** With this chance an event gives these values to the totals. A missing one does not count. */
  record Way(double chance, List<Value> values) {
    double amount(int total) {
      return values.get(total) instanceof Value.Absent ? 0 : Numbers.toDouble(values.get(total));
    }

    private Value exactAmount(int total) {
      return values.get(total) instanceof Value.Absent ? NOTHING : values.get(total);
    }
  }

  /** The totals of a row, and which of them have counted the distinct value in hand. */
  private record Head(List<Value> totals, BitSet counted) {}

  /**
   * The table before the event at a position, or a part of it.
   *
   * @param lows each total is kept at least this high, and at most as high as in {@code highs}
   */
  private record Part(
      Map<Head, TotalRow> rows, int position, List<Value> lows, List<Value> highs, long room) {}

  private final List<Aggregation> totals;
  private final WorkBudget work;

  /** The total that runs along the rows, or -1. */
  private int widest = -1;

  private final ArrayDeque<Part> parts = new ArrayDeque<>();

  /** How many events this pass over the window has come to. */
  private int passed;

  TotalsTable(List<Aggregation> totals, WorkBudget work) {
    this.totals = totals;
    this.work = work;
  }

  /**
   * The probability that a test holds, whose columns are the totals.
   *
   * @param instead is asked once if the table outgrows its room, and may answer NaN
   */
  double probability(
      List<Event> window,
      Function<Event, List<Way>> waysOf,
      Condition test,
      DoubleSupplier instead) {
    parts.push(start(window, waysOf));
    Consumer<Consumer<List<Event>>> groups = groupsOf(window);
    groups.accept(group -> carryThrough(group, waysOf, false));
    double whole =
        parts.element().position() == passed
            ? passing(parts.element(), test)
            : instead.getAsDouble();
    if (!Double.isNaN(whole)) {
      return Math.min(1, whole);
    }
    double probability = 0;
    while (!parts.isEmpty()) {
      passed = 0;
      groups.accept(group -> carryThrough(group, waysOf, true));
      probability += passing(parts.pop(), test);
    }
    return Math.min(1, probability);
  }

  /** Carries the first part through those of the next events that it has yet to take. */
  private void carryThrough(List<Event> group, Function<Event, List<Way>> waysOf, boolean splits) {
    work.charge(UNITS_A_CELL);
    int start = passed;
    passed += group.size();
    while (parts.element().position() >= start && parts.element().position() < passed) {
      Part part = parts.pop();
      if (part.rows().values().stream().mapToLong(row -> CELLS_A_ROW + row.size()).sum()
          > part.room()) {
        if (!splits) {
          parts.push(part);
          return;
        }
        parts.push(half(part, 0));
        parts.push(half(part, 1));
      } else {
        List<Way> ways = merged(waysOf.apply(group.get(part.position() - start)));
        parts.push(after(part, ways, part.position() + 1 < passed));
      }
    }
  }

  /**
   * Hands over the events in groups, in the same order each time. Only one thing is counted as
   * distinct, so events with the same value of it can go together.
   */
  private Consumer<Consumer<List<Event>>> groupsOf(List<Event> window) {
    Optional<Predicate.Operand> distinct =
        totals.stream()
            .filter(it -> it.kind() == Aggregation.Kind.COUNT_DISTINCT)
            .map(Aggregation::value)
            .findAny();
    if (distinct.isEmpty()) {
      return taker -> taker.accept(window);
    }
    Function<Event, Value> groupOf = event -> Expressions.evaluate(distinct.get(), event);
    return window instanceof PagedList<Event> paged
        ? taker -> PagedGroups.forEach(paged, groupOf::apply, taker, work)
        : window.stream()
                .collect(Collectors.groupingBy(groupOf, LinkedHashMap::new, Collectors.toList()))
                .values()
            ::forEach;
  }

  private static List<Way> merged(List<Way> ways) {
    Map<List<Value>, Double> chances = new LinkedHashMap<>();
    ways.forEach(way -> chances.merge(way.values(), way.chance(), Double::sum));
    return chances.entrySet().stream().map(it -> new Way(it.getValue(), it.getKey())).toList();
  }

  private Part start(List<Event> events, Function<Event, List<Way>> waysOf) {
    List<Value> lows = new ArrayList<>();
    List<Value> highs = new ArrayList<>();
    for (Aggregation total : totals) {
      lows.add(new Value.Int(total.isAdditive() ? total.low() : 0));
      highs.add(new Value.Int(total.high()));
    }
    events.forEach(event -> moveLimits(lows, highs, waysOf.apply(event), -1));
    double width = -1;
    for (int i = 0; i < totals.size(); i++) {
      double own =
          Math.max(
              Math.abs(Numbers.toDouble(highs.get(i))), Math.abs(Numbers.toDouble(lows.get(i))));
      boolean fitsALong = totals.get(i).isAdditive() && own < 2.0 * Aggregation.UNBOUNDED;
      own =
          totals.get(i).kind() == Aggregation.Kind.COUNT
              ? Math.min(totals.get(i).high(), events.size())
              : own;
      if (fitsALong && own > width) {
        widest = i;
        width = own;
      }
    }
    Head none =
        new Head(
            totals.stream().map(it -> it.isExtreme() ? Value.ABSENT : NOTHING).toList(),
            new BitSet());
    return new Part(Map.of(none, TotalRow.ZERO), 0, lows, highs, TableSize.MOST_HELD);
  }

  /**
   * With a sign of -1, makes room for what an event may yet add or take. With 1, it has done so.
   */
  private void moveLimits(List<Value> lows, List<Value> highs, List<Way> ways, int sign) {
    for (int i = 0; i < totals.size(); i++) {
      if (totals.get(i).isAdditive()) {
        Value least = NOTHING;
        Value most = NOTHING;
        for (Way way : ways) {
          least = extreme(least, way.exactAmount(i), -1);
          most = extreme(most, way.exactAmount(i), 1);
        }
        lows.set(i, Numbers.add(lows.get(i), most, sign));
        highs.set(i, Numbers.add(highs.get(i), least, sign));
      }
    }
  }

  private static Value extreme(Value one, Value other, int direction) {
    return one instanceof Value.Absent || direction * Condition.order(other, one) > 0 ? other : one;
  }

  private Part after(Part part, List<Way> ways, boolean groupGoesOn) {
    Part next =
        new Part(
            new LinkedHashMap<>(),
            part.position() + 1,
            new ArrayList<>(part.lows()),
            new ArrayList<>(part.highs()),
            part.room());
    moveLimits(next.lows(), next.highs(), ways, 1);
    long low = alongRows(next.lows());
    long high = alongRows(next.highs());
    for (Way way : ways) {
      long amount = alongRows(way.values());
      part.rows()
          .forEach(
              (head, row) -> {
                Head later = after(head, way, next, groupGoesOn);
                TotalRow there = next.rows().getOrDefault(later, TotalRow.EMPTY);
                work.charge(UNITS_A_ROW + UNITS_A_CELL * (there.size() + row.size()));
                TotalRow both = there.plus(row, way.chance(), amount, low, high);
                if (both.size() > 0) {
                  next.rows().put(later, both);
                }
              });
    }
    return next;
  }

  private long alongRows(List<Value> values) {
    return widest >= 0 && values.get(widest) instanceof Value.Int whole ? whole.number() : 0;
  }

  private Head after(Head head, Way way, Part next, boolean groupGoesOn) {
    List<Value> values = new ArrayList<>(head.totals());
    BitSet counted = (BitSet) head.counted().clone();
    for (int i = 0; i < values.size(); i++) {
      Aggregation total = totals.get(i);
      Value given = way.values().get(i);
      boolean counts = !(given instanceof Value.Absent);
      if (total.isExtreme() && counts) {
        values.set(i, extreme(values.get(i), given, total.kind() == Aggregation.Kind.MAX ? 1 : -1));
      } else if (!total.isExtreme() && i != widest) {
        Value amount =
            total.isAdditive()
                ? way.exactAmount(i)
                : new Value.Int(counts && !counted.get(i) ? 1 : 0);
        Value sum = Numbers.add(values.get(i), amount, 1);
        values.set(i, extreme(next.lows().get(i), extreme(next.highs().get(i), sum, -1), 1));
        counted.set(i, groupGoesOn && !total.isAdditive() && (counts || counted.get(i)));
      }
    }
    return new Head(values, counted);
  }

  /** Half of each row, and every other row of one cell. */
  private static Part half(Part whole, int which) {
    Map<Head, TotalRow> rows = new LinkedHashMap<>();
    int turn = 0;
    for (Map.Entry<Head, TotalRow> entry : whole.rows().entrySet()) {
      TotalRow row = entry.getValue();
      int middle = (row.size() + turn++ % 2) / 2;
      TotalRow own = which == 0 ? row.part(0, middle) : row.part(middle, row.size());
      if (own.size() > 0) {
        rows.put(entry.getKey(), own);
      }
    }
    return new Part(
        rows,
        whole.position(),
        whole.lows(),
        whole.highs(),
        Math.max(LEAST_ROOM, whole.room() * 2 / 3));
  }

  private double passing(Part part, Condition test) {
    double probability = 0;
    for (Map.Entry<Head, TotalRow> entry : part.rows().entrySet()) {
      List<Value> values = entry.getKey().totals();
      TotalRow row = entry.getValue();
      for (int cell = 0; cell < row.size(); cell++) {
        Value along = new Value.Int(row.total(cell));
        probability +=
            test.holds(total -> total == widest ? along : values.get(total)) ? row.chance(cell) : 0;
      }
    }
    return probability;
  }
}
