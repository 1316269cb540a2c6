package dev.insitu.rules.judge;

import dev.insitu.rules.Aggregation;
import dev.insitu.rules.Value;
import dev.insitu.rules.WorkBudget;
import dev.insitu.rules.probability.TableSize;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;

/**
 * Tests one uncertain sum that has too many values for a table, as large amounts of both signs give
 * it. The exact answer counts the solutions of a knapsack, so it stays exponential. Meeting in the
 * middle halves the exponent, and a bound from rounded amounts spares it for most windows.
 */
final class WideSum {
  private static final long UNITS_A_CELL = 6;
  private static final long UNITS_A_PAIR = 100;

  /** Rounded sums lie on a grid of about so many cells. */
  private static final int GRID = 1 << 16;

  private final List<List<TotalsTable.Way>> events;
  private final WorkBudget work;

  /** The test holds from the first of these totals until just before the second, and so on. */
  private final long[] edges;

  /** The test tells no totals apart beyond its aggregation's range. */
  WideSum(
      List<List<TotalsTable.Way>> events, Aggregation sum, LongPredicate test, WorkBudget work) {
    this.events = events;
    this.work = work;
    LongStream.Builder found = LongStream.builder();
    boolean holds = false;
    for (long total = sum.low(); total <= sum.high(); total++) {
      if (holds != test.test(total)) {
        holds = !holds;
        found.add(total == sum.low() ? Long.MIN_VALUE : total);
      }
    }
    edges = found.build().toArray();
  }

  /** No less than the probability. */
  double atMost() {
    double width = 0;
    for (List<TotalsTable.Way> ways : events) {
      width += ways.stream().mapToDouble(way -> Math.abs(way.amount(0))).max().orElse(0);
    }
    long step = 1 + (long) (width / GRID);
    TotalRow rounded = rowOf(events, step, Long.MAX_VALUE);
    double bound = 0;
    for (int cell = 0; cell < rounded.size(); cell++) {
      int passed = edgesUpTo(rounded.total(cell) * step);
      boolean mayHold =
          passed % 2 == 1 || edgesUpTo((rounded.total(cell) + events.size()) * step) > passed;
      bound += mayHold ? rounded.chance(cell) : 0;
    }
    return bound;
  }

  private int edgesUpTo(long total) {
    return Math.abs(Arrays.binarySearch(edges, total) + 1);
  }

  /** It is NaN if even a quarter of the events has too many totals. */
  double probability() {
    TotalRow[] quarters = new TotalRow[4];
    for (int i = 0; i < 4; i++) {
      quarters[i] =
          rowOf(
              events.subList(events.size() * i / 4, events.size() * (i + 1) / 4),
              1,
              TableSize.MOST_HELD / 16);
      if (quarters[i].size() == 0) {
        return Double.NaN;
      }
    }
    double probability = 0;
    for (int i = 0; i < edges.length; i++) {
      probability +=
          (i % 2 == 0 ? 1 : -1) * (edges[i] == Long.MIN_VALUE ? 1 : atLeast(edges[i], quarters));
    }
    return Math.max(0, Math.min(1, probability));
  }

  /** One half's totals rise while the other's fall. */
  private double atLeast(long total, TotalRow[] quarters) {
    Pairs rising = new Pairs(quarters[0], quarters[1], 1);
    Pairs falling = new Pairs(quarters[2], quarters[3], -1);
    // Billions of terms need sums that make up for their rounding.
    DoubleSummaryStatistics enough = new DoubleSummaryStatistics();
    DoubleSummaryStatistics reached = new DoubleSummaryStatistics();
    while (rising.hasNext()) {
      while (falling.hasNext() && rising.total() + falling.total() >= total) {
        enough.accept(falling.takeChance());
      }
      reached.accept(rising.takeChance() * enough.getSum());
    }
    return reached.getSum();
  }

  /** The totals in whole steps, with each amount rounded down. Empty if they outgrow the room. */
  private TotalRow rowOf(List<List<TotalsTable.Way>> some, long step, long room) {
    TotalRow row = TotalRow.ZERO;
    for (List<TotalsTable.Way> ways : some) {
      TotalRow next = TotalRow.EMPTY;
      for (TotalsTable.Way way : ways) {
        work.charge(UNITS_A_CELL * (row.size() + next.size()));
        long amount = way.values().get(0) instanceof Value.Int whole ? whole.number() : 0;
        next =
            next.plus(
                row, way.chance(), Math.floorDiv(amount, step), Long.MIN_VALUE, Long.MAX_VALUE);
        if (next.size() > room) {
          return TotalRow.EMPTY;
        }
      }
      row = next;
    }
    return row;
  }

  /** The sums of a cell of each of two rows, in order. */
  private final class Pairs {
    private record Pair(long rank, int first, int second) {}

    private final PriorityQueue<Pair> queue =
        new PriorityQueue<>((one, other) -> Long.compare(one.rank(), other.rank()));
    private final TotalRow firsts;
    private final TotalRow seconds;
    private final int direction;

    Pairs(TotalRow firsts, TotalRow seconds, int direction) {
      this.firsts = firsts;
      this.seconds = seconds;
      this.direction = direction;
      for (int first = 0; first < firsts.size(); first++) {
        add(first, direction > 0 ? 0 : seconds.size() - 1);
      }
    }

    private void add(int first, int second) {
      if (second >= 0 && second < seconds.size()) {
        work.charge(UNITS_A_PAIR);
        queue.add(
            new Pair(direction * (firsts.total(first) + seconds.total(second)), first, second));
      }
    }

    boolean hasNext() {
      return !queue.isEmpty();
    }

    long total() {
      return direction * queue.element().rank();
    }

    double takeChance() {
      Pair pair = queue.remove();
      add(pair.first(), pair.second() + direction);
      return firsts.chance(pair.first()) * seconds.chance(pair.second());
    }
  }
}
