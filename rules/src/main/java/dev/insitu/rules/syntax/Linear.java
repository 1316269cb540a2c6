package dev.insitu.rules.syntax;

import dev.insitu.rules.Aggregation;
import dev.insitu.rules.Expressions;
import dev.insitu.rules.Numbers;
import dev.insitu.rules.Predicate;
import dev.insitu.rules.ScalarFunction;
import dev.insitu.rules.Value;
import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** A constant plus multiples of totals, by their positions. No multiple is 0. */
record Linear(SortedMap<Integer, Value> terms, Value constant) {
  private static final Linear ONE = of(new Value.Int(1));

  /** One divided by another. It is missing where that is 0. */
  record Ratio(Linear above, Linear below) {}

  private static Linear of(Value constant) {
    return new Linear(new TreeMap<>(), constant);
  }

  /** The difference of two expressions, or null if it is no such ratio. */
  static @Nullable Ratio difference(Predicate.Operand left, Predicate.Operand right) {
    return ratioOf(new Predicate.Call(ScalarFunction.SUBTRACT, List.of(left, right)));
  }

  private static @Nullable Ratio ratioOf(Predicate.Operand operand) {
    if (operand instanceof Predicate.ColumnRef total) {
      return new Ratio(
          new Linear(new TreeMap<>(Map.of(total.column(), ONE.constant)), new Value.Int(0)), ONE);
    } else if (operand instanceof Predicate.Literal literal) {
      boolean isNumber =
          literal.value() instanceof Value.Int || literal.value() instanceof Value.Fraction;
      return isNumber ? new Ratio(of(literal.value()), ONE) : null;
    }
    if (!(operand instanceof Predicate.Call call) || !call.function().isArithmetic()) {
      return null;
    }
    Ratio left = ratioOf(call.arguments().get(0));
    Ratio right = ratioOf(call.arguments().get(1));
    if (left == null || right == null) {
      return null;
    } else if (call.function() == ScalarFunction.MULTIPLY) {
      return ratio(left.above.times(right.above), left.below.times(right.below));
    } else if (call.function() == ScalarFunction.DIVIDE) {
      // Dividing by a ratio would hide where that one is missing.
      return right.below.equals(ONE) ? ratio(left.above, left.below.times(right.above)) : null;
    }
    int sign = call.function() == ScalarFunction.ADD ? 1 : -1;
    if (left.below.equals(right.below)) {
      return ratio(left.above.plus(right.above, sign), left.below);
    }
    Linear one = left.above.times(right.below);
    Linear other = right.above.times(left.below);
    return one == null || other == null
        ? null
        : ratio(one.plus(other, sign), left.below.times(right.below));
  }

  private static @Nullable Ratio ratio(@Nullable Linear above, @Nullable Linear below) {
    if (above == null
        || below == null
        || (below.terms.isEmpty() && Numbers.signum(below.constant) == 0)) {
      return null;
    }
    return below.terms.isEmpty()
        ? new Ratio(above.scaled(Numbers.divide(ONE.constant, below.constant)), ONE)
        : new Ratio(above, below);
  }

  private Linear plus(Linear other, int sign) {
    SortedMap<Integer, Value> sum = new TreeMap<>(terms);
    other.terms.forEach(
        (total, factor) ->
            sum.put(total, Numbers.add(sum.getOrDefault(total, new Value.Int(0)), factor, sign)));
    sum.values().removeIf(factor -> Numbers.signum(factor) == 0);
    return new Linear(sum, Numbers.add(constant, other.constant, sign));
  }

  private @Nullable Linear times(Linear other) {
    return terms.isEmpty()
        ? other.scaled(constant)
        : other.terms.isEmpty() ? scaled(other.constant) : null;
  }

  Linear scaled(Value by) {
    SortedMap<Integer, Value> product = new TreeMap<>(Numbers.signum(by) == 0 ? Map.of() : terms);
    product.replaceAll((total, factor) -> Numbers.multiply(factor, by));
    return new Linear(product, Numbers.multiply(constant, by));
  }

  /** A positive multiple whose factors are whole, and as small as can be. It must have terms. */
  Linear whole() {
    BigInteger common = BigInteger.ZERO;
    BigInteger denominator = BigInteger.ONE;
    for (Value factor : terms.values()) {
      BigInteger own = Numbers.denominator(factor);
      common = common.gcd(Numbers.numerator(factor));
      denominator = denominator.multiply(own).divide(denominator.gcd(own));
    }
    return scaled(Numbers.of(denominator, common));
  }

  /** What one event adds to the terms, all of which must be counts or sums. */
  Predicate.Operand amount(IntFunction<Aggregation> totals) {
    return terms.entrySet().stream()
        .map(
            term -> {
              Aggregation total = totals.apply(term.getKey());
              Predicate.Operand own =
                  Expressions.times(total.value(), Numbers.numerator(term.getValue()));
              return total.filter() instanceof Predicate.Always
                  ? own
                  : new Predicate.Case(
                      total.filter(), own, new Predicate.Literal(new Value.Int(0)));
            })
        .reduce((one, other) -> Expressions.call(ScalarFunction.ADD, one, other))
        .orElseThrow();
  }
}
