package dev.insitu.rules.probability.numbers;

import dev.insitu.rules.ScalarFunction;
import dev.insitu.rules.Value;
import java.util.function.DoubleBinaryOperator;

/** Real numbers from one to another. Every result is rounded outward, so it holds the exact one. */
public record Interval(double low, double high) {
  public static final Interval ALL =
      new Interval(Double.NEGATIVE_INFINITY, Double.POSITIVE_INFINITY);

  /** Far more than any conversion or operation errs by. */
  private static final double ROUNDING = 1e-14;

  public static Interval around(double low, double high) {
    return Double.isFinite(low) && Double.isFinite(high)
        ? new Interval(low - slack(low), high + slack(high))
        : ALL;
  }

  /** Nothing is known of what is no number. */
  public static Interval of(Value value) {
    if (value instanceof Value.Fraction fraction) {
      double above = fraction.numerator().doubleValue();
      double below = fraction.denominator().doubleValue();
      return around(above, above).dividedBy(around(below, below));
    }
    return value instanceof Value.Int whole
        ? around((double) whole.number(), (double) whole.number())
        : ALL;
  }

  /** It holds the function's result, unless that is missing. One of one argument gets it twice. */
  public static Interval of(ScalarFunction function, Interval first, Interval last) {
    return switch (function) {
      case ADD -> first.combine(last, Double::sum);
      case SUBTRACT -> first.combine(last, (a, b) -> a - b);
      case MULTIPLY -> first.combine(last, (a, b) -> a * b);
      case DIVIDE -> first.dividedBy(last);
      case ABS -> first.absolute();
      case SQRT -> first.squareRoot();
      default -> ALL;
    };
  }

  private static double slack(double number) {
    return ROUNDING * Math.abs(number) + Double.MIN_NORMAL;
  }

  /** For an operation that has its extremes at the ends of both intervals. */
  private Interval combine(Interval other, DoubleBinaryOperator operation) {
    double a = operation.applyAsDouble(low, other.low);
    double b = operation.applyAsDouble(low, other.high);
    double c = operation.applyAsDouble(high, other.low);
    double d = operation.applyAsDouble(high, other.high);
    return around(
        Math.min(Math.min(a, b), Math.min(c, d)), Math.max(Math.max(a, b), Math.max(c, d)));
  }

  private Interval dividedBy(Interval other) {
    return other.low > 0 || other.high < 0 ? combine(other, (a, b) -> a / b) : ALL;
  }

  private Interval absolute() {
    return new Interval(Math.max(0, Math.max(low, -high)), Math.max(high, -low));
  }

  /** A negative number has none. The language's root is itself rounded. */
  private Interval squareRoot() {
    return around(
        Math.sqrt(Math.max(0, low)) * (1 - 1e-9) - 1e-9,
        Math.sqrt(Math.max(0, high)) * (1 + 1e-9) + 1e-9);
  }

  public Interval atLeast(double least) {
    return new Interval(Math.max(low, least), Math.max(high, least));
  }
}
