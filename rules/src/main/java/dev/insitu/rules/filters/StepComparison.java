package dev.insitu.rules.filters;

import dev.insitu.rules.ColumnRange;
import dev.insitu.rules.Event;
import dev.insitu.rules.Expressions;
import dev.insitu.rules.Filter;
import dev.insitu.rules.Predicate;
import dev.insitu.rules.Predicate.Operand;
import dev.insitu.rules.Rule;
import dev.insitu.rules.ScalarFunction;
import dev.insitu.rules.Schema;
import dev.insitu.rules.Value;
import dev.insitu.rules.WorkBudget;
import dev.insitu.rules.probability.numbers.Interval;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Tells whether events at two sites may be the two steps of a pattern, from no more than the ranges
 * of their times and numbers. So a phone that moves to the next site makes no impossible journey,
 * unless it does so within seconds.
 */
public final class StepComparison {
  private static final int UNITS_PER_LEAF = 30;
  private static final Operand ELAPSED =
      Expressions.call(
          ScalarFunction.SUBTRACT,
          new Predicate.ColumnRef(Predicate.TIME),
          new Predicate.EarlierRef(Predicate.TIME));

  /** Any events of one site in a span. A column without a range may have any value. */
  public record Box(String site, long firstMs, long lastMs, List<ColumnRange> ranges) {
    private Interval of(int column) {
      if (column == Predicate.TIME) {
        return Interval.around((double) firstMs, (double) lastMs);
      }
      for (ColumnRange range : ranges) {
        if (range.column() == column) {
          return Interval.around((double) range.low(), (double) range.high());
        }
      }
      return Interval.ALL;
    }
  }

  private final Predicate test;
  private final int[] columns;
  private final long units;

  private StepComparison(Schema stream, Predicate test) {
    this.test = test;
    BitSet read = new BitSet();
    Expressions.forEachOperand(test, operand -> read.or(Expressions.columns(operand)));
    List<Schema.Type> numeric = List.of(Schema.Type.INT, Schema.Type.DECIMAL);
    this.columns =
        read.stream().filter(it -> numeric.contains(stream.columns().get(it).type())).toArray();
    this.units = UNITS_PER_LEAF * Expressions.operands(test).flatMap(Expressions::leaves).count();
  }

  /** Empty unless the rule is a certain pattern of two steps that must be at different sites. */
  public static Optional<StepComparison> of(Rule rule) {
    return rule.body() instanceof Rule.Sequence sequence && sequence.steps().size() == 2
        ? Filter.acrossSites(rule)
            .map(unused -> new StepComparison(rule.stream(), sequence.links().get(0).test()))
        : Optional.empty();
  }

  /** Weighs the events that lie outside their sites' ranges. */
  public static Filter outliers(Map<String, List<ColumnRange>> ranges, double weight) {
    return new OutlierFilter(ranges, weight);
  }

  /** Whether each range is of another of the numeric columns that are compared. */
  public boolean compares(List<ColumnRange> ranges) {
    return ranges.size()
        == Arrays.stream(columns)
            .filter(column -> ranges.stream().anyMatch(it -> it.column() == column))
            .count();
  }

  /** The least ranges that hold these events, in the numeric columns that are compared. */
  public List<ColumnRange> rangesOf(List<Event> events) {
    List<ColumnRange> ranges = new ArrayList<>(columns.length);
    for (int column : columns) {
      long low = Long.MAX_VALUE;
      long high = Long.MIN_VALUE;
      for (Event event : events) {
        if (event.value(column) instanceof Value.Int held) {
          low = Math.min(low, held.number());
          high = Math.max(high, held.number());
        }
      }
      if (low <= high) {
        ranges.add(new ColumnRange(column, low, high));
      }
    }
    return ranges;
  }

  /** False only if no unseen event makes a match with another, or with a known one. */
  public boolean mayMatch(List<Box> unseen, List<Event> known, WorkBudget work) {
    for (int i = 0; i < unseen.size(); i++) {
      if (mayMatch(unseen.subList(0, i), unseen.get(i), work)) {
        return true;
      }
    }
    for (int i = 0; i < known.size() && !unseen.isEmpty(); i++) {
      Event event = known.get(i);
      if (mayMatch(
          unseen,
          new Box(event.site(), event.time(), event.time(), rangesOf(List.of(event))),
          work)) {
        return true;
      }
    }
    return false;
  }

  private boolean mayMatch(List<Box> others, Box one, WorkBudget work) {
    work.charge(units * others.size());
    return others.stream().anyMatch(other -> mayFollow(one, other) || mayFollow(other, one));
  }

  private boolean mayFollow(Box earlier, Box later) {
    return earlier.firstMs < later.lastMs
        && !earlier.site.equals(later.site)
        && mayBe(true, test, earlier, later);
  }

  private static boolean mayBe(boolean wanted, Predicate test, Box earlier, Box later) {
    if (test instanceof Predicate.Not not) {
      return mayBe(!wanted, not.operand(), earlier, later);
    } else if (test instanceof Predicate.And and) {
      return joined(
          wanted,
          mayBe(wanted, and.left(), earlier, later),
          mayBe(wanted, and.right(), earlier, later));
    } else if (test instanceof Predicate.Or or) {
      return joined(
          !wanted,
          mayBe(wanted, or.left(), earlier, later),
          mayBe(wanted, or.right(), earlier, later));
    } else if (test instanceof Predicate.Compare compare) {
      Interval left = bound(compare.left(), earlier, later);
      Interval right = bound(compare.right(), earlier, later);
      boolean mayBeUnder = left.low() <= right.high();
      boolean mayBeOver = left.high() >= right.low();
      return switch (compare.operator()) {
        case LESS, LESS_OR_EQUAL -> wanted ? mayBeUnder : mayBeOver;
        case GREATER, GREATER_OR_EQUAL -> wanted ? mayBeOver : mayBeUnder;
        case EQUAL -> !wanted || (mayBeUnder && mayBeOver);
        case NOT_EQUAL -> wanted || (mayBeUnder && mayBeOver);
      };
    }
    return true;
  }

  private static boolean joined(boolean needsBoth, boolean left, boolean right) {
    return needsBoth ? left && right : left || right;
  }

  /** Holds the operand's value unless that is missing. Nothing is known of a text. */
  private static Interval bound(Operand operand, Box earlier, Box later) {
    if (operand instanceof Predicate.ColumnRef own) {
      return later.of(own.column());
    } else if (operand instanceof Predicate.EarlierRef other) {
      return earlier.of(other.column());
    } else if (operand instanceof Predicate.Literal literal) {
      return Interval.of(literal.value());
    } else if (operand instanceof Predicate.Call call) {
      Interval first = bound(call.arguments().get(0), earlier, later);
      Interval last =
          call.arguments().size() == 1 ? first : bound(call.arguments().get(1), earlier, later);
      Interval result = Interval.of(call.function(), first, last);
      return call.equals(ELAPSED) ? result.atLeast(1) : result;
    }
    return Interval.ALL;
  }
}
