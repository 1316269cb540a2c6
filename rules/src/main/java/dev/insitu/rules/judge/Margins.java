package dev.insitu.rules.judge;

import dev.insitu.rules.Expressions;
import dev.insitu.rules.Predicate;
import dev.insitu.rules.Predicate.Operand;
import dev.insitu.rules.Row;
import dev.insitu.rules.ScalarFunction;
import dev.insitu.rules.Value;
import dev.insitu.rules.probability.numbers.Interval;
import dev.insitu.rules.probability.predicates.Condition;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether a test of totals comes out the same for the exact totals as for rounded ones.
 *
 * @param rounded the totals as the test would read them
 * @param bounds by a total's position, an interval that holds both it and the exact one. It is null
 *     if they are the same.
 */
record Margins(Row rounded, IntFunction<@Nullable Interval> bounds) {
  /** True only if each comparison does, be it true, false or unknown. */
  boolean decide(Predicate test) {
    if (test instanceof Predicate.Not not) {
      return decide(not.operand());
    } else if (test instanceof Predicate.And and) {
      return decide(and.left()) && decide(and.right());
    } else if (test instanceof Predicate.Or or) {
      return decide(or.left()) && decide(or.right());
    } else if (Expressions.operands(test).noneMatch(this::isRounded)) {
      return true;
    } else if (test instanceof Predicate.Compare compare) {
      return areApart(bound(compare.left()), bound(compare.right()));
    } else if (test instanceof Predicate.In in) {
      Interval own = bound(in.operand());
      return in.values().stream().allMatch(value -> areApart(own, Interval.of(value)));
    }
    return test instanceof Predicate.IsNull check && !Interval.ALL.equals(bound(check.operand()));
  }

  private boolean isRounded(Operand operand) {
    return Expressions.columns(operand).stream().anyMatch(total -> bounds.apply(total) != null);
  }

  private static boolean areApart(@Nullable Interval one, @Nullable Interval other) {
    return one == null || other == null || one.high() < other.low() || other.high() < one.low();
  }

  /** Null if the value is surely missing, and {@link Interval#ALL} if it may be. */
  private @Nullable Interval bound(Operand operand) {
    if (!isRounded(operand)) {
      Value exact = Expressions.evaluate(operand, rounded);
      return exact instanceof Value.Absent ? null : Interval.of(exact);
    } else if (operand instanceof Predicate.ColumnRef total) {
      return bounds.apply(total.column());
    } else if (operand instanceof Predicate.Case choice) {
      return decide(choice.when())
          ? bound(
              Condition.of(choice.when(), true).holds(rounded) ? choice.then() : choice.otherwise())
          : Interval.ALL;
    }
    Predicate.Call call = (Predicate.Call) operand;
    Interval first = bound(call.arguments().get(0));
    Interval last = call.arguments().size() == 1 ? first : bound(call.arguments().get(1));
    if (first == null || last == null) {
      return null;
    }
    boolean mayBeMissing =
        first.equals(Interval.ALL)
            || last.equals(Interval.ALL)
            || (call.function() == ScalarFunction.SQRT && first.low() < 0);
    return mayBeMissing ? Interval.ALL : Interval.of(call.function(), first, last);
  }
}
