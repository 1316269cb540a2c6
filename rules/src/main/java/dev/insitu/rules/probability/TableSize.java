package dev.insitu.rules.probability;

import dev.insitu.rules.Aggregation;
import dev.insitu.rules.Numbers;
import dev.insitu.rules.Predicate;
import dev.insitu.rules.Value;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.List;

/**
 * Estimates from a rule alone how many values of its uncertain {@link Aggregation}s a window's
 * table must tell apart. It takes every column to be at least 0.
 */
public final class TableSize {
  /** The most cells that are held at once. A larger table is gone through in parts. */
  public static final long MOST_HELD = 1 << 22;

  /** What stands for a total that has as many values as its window has events. */
  private static final double ONE_FOR_EACH_EVENT = 256;

  /** So many events are taken to work against the others, as those under an average's bound do. */
  private static final double OPPOSING_EVENTS = 64;

  /** A total and a chance, before and after an event, in rows with room to spare. */
  private static final int BYTES_A_CELL = 64;

  private record Range(double low, double high) {
    static Range of(double... ends) {
      // Infinity times 0 is the limit of products that are all 0.
      DoubleSummaryStatistics all =
          Arrays.stream(ends).map(end -> Double.isNaN(end) ? 0 : end).summaryStatistics();
      return new Range(all.getMin(), all.getMax());
    }

    Range times(Range other) {
      return of(low * other.low, low * other.high, high * other.low, high * other.high);
    }
  }

  private TableSize() {}

  public static double cells(List<Aggregation> all) {
    return all.stream().mapToDouble(TableSize::values).reduce(1, (one, other) -> one * other);
  }

  /** The same without the total that has the most values. */
  public static double rows(List<Aggregation> all) {
    return cells(all) / all.stream().mapToDouble(TableSize::values).max().orElse(1);
  }

  static long bytes(double cells) {
    return (long) (BYTES_A_CELL * Math.min(cells, (double) MOST_HELD));
  }

  /** Infinite for a sum in which amounts of any size can cancel each other. */
  public static double values(Aggregation total) {
    if (total.certain()) {
      return 1;
    }
    double bounded = Math.max(Math.abs(total.low()), Math.abs(total.high())) + 1.0;
    if (total.kind() != Aggregation.Kind.SUM) {
      return Math.min(bounded, ONE_FOR_EACH_EVENT);
    }
    Range amount = rangeOf(total.value());
    double opposing = Math.max(0, Math.min(-amount.low(), amount.high()));
    double largest = Math.max(1, Math.max(-amount.low(), amount.high()));
    return Math.min(bounded + OPPOSING_EVENTS * opposing, ONE_FOR_EACH_EVENT * largest);
  }

  private static Range rangeOf(Predicate.Operand operand) {
    if (operand instanceof Predicate.Literal literal) {
      return Range.of(
          literal.value() instanceof Value.Absent ? 0 : Numbers.toDouble(literal.value()));
    } else if (operand instanceof Predicate.Case choice) {
      Range one = rangeOf(choice.then());
      Range other = rangeOf(choice.otherwise());
      return Range.of(one.low(), one.high(), other.low(), other.high());
    }
    Range positive = new Range(0, Double.POSITIVE_INFINITY);
    if (!(operand instanceof Predicate.Call call) || !call.function().isArithmetic()) {
      return positive;
    }
    Range left = rangeOf(call.arguments().get(0));
    Range right = rangeOf(call.arguments().get(1));
    return switch (call.function()) {
      case ADD -> new Range(left.low() + right.low(), left.high() + right.high());
      case SUBTRACT -> new Range(left.low() - right.high(), left.high() - right.low());
      case MULTIPLY -> left.times(right);
      // What is summed over uncertain events divides only by constants.
      default -> left.times(Range.of(1 / right.low(), 1 / right.high()));
    };
  }
}
