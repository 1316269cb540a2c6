package dev.insitu.rules.filters;

import java.util.function.DoubleBinaryOperator;

/** Real numbers from one to another. Every result is rounded outward, so it holds the exact one. */
record Interval(double low, double high) {
  static final Interval ALL = new Interval(Double.NEGATIVE_INFINITY, Double.POSITIVE_INFINITY);

  /** Far more than any conversion or operation errs by. */
  private static final double ROUNDING = 1e-14;

  static Interval around(double low, double high) {
    return Double.isFinite(low) && Double.isFinite(high)
        ? new Interval(low - slack(low), high + slack(high))
        : ALL;
  }

  private static double slack(double number) {
    return ROUNDING * Math.abs(number) + Double.MIN_NORMAL;
  }

  /** For an operation that has its extremes at the ends of both intervals. */
  Interval combine(Interval other, DoubleBinaryOperator operation) {
    double a = operation.applyAsDouble(low, other.low);
    double b = operation.applyAsDouble(low, other.high);
    double c = operation.applyAsDouble(high, other.low);
    double d = operation.applyAsDouble(high, other.high);
    return around(
        Math.min(Math.min(a, b), Math.min(c, d)), Math.max(Math.max(a, b), Math.max(c, d)));
  }

  Interval dividedBy(Interval other) {
    return other.low > 0 || other.high < 0 ? combine(other, (a, b) -> a / b) : ALL;
  }

  Interval absolute() {
    return new Interval(Math.max(0, Math.max(low, -high)), Math.max(high, -low));
  }

  /** A negative number has none. The language's root is itself rounded. */
  Interval squareRoot() {
    return around(
        Math.sqrt(Math.max(0, low)) * (1 - 1e-9) - 1e-9,
        Math.sqrt(Math.max(0, high)) * (1 + 1e-9) + 1e-9);
  }

  Interval atLeast(double least) {
    return new Interval(Math.max(low, least), Math.max(high, least));
  }
}
