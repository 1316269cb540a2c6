package dev.insitu.rules.syntax;

import dev.insitu.rules.Aggregation;
import dev.insitu.rules.Numbers;
import dev.insitu.rules.Predicate;
import dev.insitu.rules.ScalarFunction;

/** Tells which tests of totals no further event can undo, where sums add only positive amounts. */
final class Trends {
  /**
   * How a value can change with further events. Unless it is {@link #ANY}, it never goes missing.
   */
  private enum Trend {
    NONE,
    UP,
    DOWN,
    ANY;

    Trend times(int sign) {
      return sign >= 0 ? this : this == UP ? DOWN : this == DOWN ? UP : this;
    }

    Trend plus(Trend other) {
      return this == NONE ? other : other == NONE || other == this ? this : ANY;
    }
  }

  private final AggregateReader aggregates;

  Trends(AggregateReader aggregates) {
    this.aggregates = aggregates;
  }

  /** Whether the test stays true, or stays false, once it is. It may miss some that do. */
  boolean lasts(Predicate test, boolean truth) {
    if (test instanceof Predicate.Not not) {
      return lasts(not.operand(), !truth);
    } else if (test instanceof Predicate.IsNull missing) {
      return !truth && of(missing.operand()) != Trend.ANY;
    } else if (test instanceof Predicate.Compare compare) {
      Trend difference = of(compare.left()).plus(of(compare.right()).times(-1));
      Trend helpful =
          switch (truth ? compare.operator() : compare.operator().negated()) {
            case GREATER, GREATER_OR_EQUAL -> Trend.UP;
            case LESS, LESS_OR_EQUAL -> Trend.DOWN;
            case EQUAL, NOT_EQUAL -> Trend.NONE;
          };
      return difference == Trend.NONE || difference == helpful;
    }
    return test instanceof Predicate.Always;
  }

  private Trend of(Predicate.Operand operand) {
    if (operand instanceof Predicate.ColumnRef total) {
      return aggregates.total(total.column()).kind() == Aggregation.Kind.MIN
          ? Trend.DOWN
          : Trend.UP;
    }
    if (!(operand instanceof Predicate.Call call)) {
      return operand instanceof Predicate.Literal ? Trend.NONE : Trend.ANY;
    }
    Predicate.Operand first = call.arguments().get(0);
    Predicate.Operand last = call.arguments().get(call.arguments().size() - 1);
    return switch (call.function()) {
      case ADD -> of(first).plus(of(last));
      case SUBTRACT -> of(first).plus(of(last).times(-1));
      case MULTIPLY ->
          first instanceof Predicate.Literal
              ? scaled(last, first)
              : risesFromZero(call) ? Trend.UP : scaled(first, last);
      case DIVIDE -> scaled(first, last);
      case SQRT -> of(first) == Trend.UP ? Trend.UP : Trend.ANY;
      case ABS -> risesFromZero(first) ? Trend.UP : Trend.ANY;
      default -> Trend.ANY;
    };
  }

  private Trend scaled(Predicate.Operand operand, Predicate.Operand by) {
    return by instanceof Predicate.Literal factor
        ? of(operand).times(Numbers.signum(factor.value()))
        : Trend.ANY;
  }

  /** Whether it is never negative, and never falls. */
  private boolean risesFromZero(Predicate.Operand operand) {
    if (operand instanceof Predicate.ColumnRef total) {
      return !aggregates.total(total.column()).isExtreme();
    } else if (operand instanceof Predicate.Literal literal) {
      return Numbers.signum(literal.value()) >= 0;
    }
    return operand instanceof Predicate.Call call
        && (call.function() == ScalarFunction.ADD
            || call.function() == ScalarFunction.MULTIPLY
            || (call.function() == ScalarFunction.DIVIDE
                && call.arguments().get(1) instanceof Predicate.Literal))
        && call.arguments().stream().allMatch(this::risesFromZero);
  }
}
