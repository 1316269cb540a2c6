package dev.insitu.rules;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;

/**
 * Exact arithmetic on {@link Value.Int} and {@link Value.Fraction}. Nothing overflows, and equal
 * numbers are always equal values.
 */
public final class Numbers {
  /** A square root is rounded down to 18 decimal places. */
  private static final BigInteger ROOT_DENOMINATOR = BigInteger.TEN.pow(18);

  private Numbers() {}

  /** The quotient, which is missing if the denominator is 0. */
  public static Value of(BigInteger numerator, BigInteger denominator) {
    if (denominator.signum() == 0) {
      return Value.ABSENT;
    }
    BigInteger common =
        denominator.equals(BigInteger.ONE) ? denominator : numerator.gcd(denominator);
    common = denominator.signum() < 0 ? common.negate() : common;
    return reduced(numerator.divide(common), denominator.divide(common));
  }

  /** They are in lowest terms, and the second is positive. */
  private static Value reduced(BigInteger above, BigInteger below) {
    return below.equals(BigInteger.ONE) && above.bitLength() < Long.SIZE
        ? new Value.Int(above.longValue())
        : new Value.Fraction(above, below);
  }

  public static Value of(BigInteger whole) {
    return of(whole, BigInteger.ONE);
  }

  public static Value of(BigDecimal number) {
    BigDecimal plain = number.setScale(Math.max(0, number.scale()));
    return of(plain.unscaledValue(), BigInteger.TEN.pow(plain.scale()));
  }

  public static BigInteger numerator(Value number) {
    return number instanceof Value.Int whole
        ? BigInteger.valueOf(whole.number())
        : ((Value.Fraction) number).numerator();
  }

  public static BigInteger denominator(Value number) {
    return number instanceof Value.Fraction fraction ? fraction.denominator() : BigInteger.ONE;
  }

  /** The nearest double, for showing to people. */
  public static double toDouble(Value number) {
    return number instanceof Value.Int whole
        ? (double) whole.number()
        : new BigDecimal(numerator(number))
            .divide(new BigDecimal(denominator(number)), MathContext.DECIMAL128)
            .doubleValue();
  }

  public static int signum(Value number) {
    return numerator(number).signum();
  }

  public static int compare(Value left, Value right) {
    return left instanceof Value.Int one && right instanceof Value.Int other
        ? Long.compare(one.number(), other.number())
        : cross(left, right).compareTo(cross(right, left));
  }

  /** The least whole number that is not below this one. */
  public static BigInteger ceiling(Value number) {
    BigInteger[] division = numerator(number).divideAndRemainder(denominator(number));
    return division[1].signum() > 0 ? division[0].add(BigInteger.ONE) : division[0];
  }

  /** What a whole number adds to a sum that has to reach {@code need}. A missing one adds 0. */
  public static long amount(Value whole, long need) {
    if (whole instanceof Value.Int small) {
      return Math.max(0, Math.min(need, small.number()));
    }
    return whole instanceof Value.Fraction && signum(whole) > 0 ? need : 0;
  }

  /**
   * Subtracts if the sign is -1. Only what the denominators share can cancel (Knuth, Seminumerical
   * Algorithms, 4.5.1). So adding a short fraction to a long one takes linear time, as does a
   * product.
   */
  public static Value add(Value left, Value right, int sign) {
    if (left instanceof Value.Int one
        && right instanceof Value.Int other
        && fits(one, 62)
        && fits(other, 62)) {
      return new Value.Int(one.number() + sign * other.number());
    }
    BigInteger shared = denominator(left).gcd(denominator(right));
    BigInteger ownLeft = denominator(left).divide(shared);
    BigInteger above =
        numerator(left)
            .multiply(denominator(right).divide(shared))
            .add(numerator(right).multiply(BigInteger.valueOf(sign)).multiply(ownLeft));
    BigInteger common = above.gcd(shared);
    return reduced(above.divide(common), ownLeft.multiply(denominator(right).divide(common)));
  }

  public static Value multiply(Value left, Value right) {
    if (left instanceof Value.Int one
        && right instanceof Value.Int other
        && fits(one, 31)
        && fits(other, 31)) {
      return new Value.Int(one.number() * other.number());
    }
    return product(left, numerator(right), denominator(right));
  }

  /** The factor is in lowest terms, and its denominator is positive. */
  private static Value product(Value left, BigInteger above, BigInteger below) {
    BigInteger one = numerator(left).gcd(below);
    BigInteger other = above.gcd(denominator(left));
    return reduced(
        numerator(left).divide(one).multiply(above.divide(other)),
        denominator(left).divide(other).multiply(below.divide(one)));
  }

  static Value absolute(Value number) {
    return number instanceof Value.Fraction fraction
            && !fraction.denominator().equals(BigInteger.ONE)
        ? new Value.Fraction(fraction.numerator().abs(), fraction.denominator())
        : multiply(number, new Value.Int(signum(number)));
  }

  /** Missing if the divisor is 0. */
  public static Value divide(Value left, Value right) {
    if (left instanceof Value.Int && right instanceof Value.Int) {
      return of(numerator(left), numerator(right));
    }
    int sign = signum(right);
    return sign == 0
        ? Value.ABSENT
        : product(
            left,
            sign < 0 ? denominator(right).negate() : denominator(right),
            numerator(right).abs());
  }

  /** Missing for a negative number. */
  static Value squareRoot(Value number) {
    if (signum(number) < 0) {
      return Value.ABSENT;
    }
    BigInteger scaled = numerator(number).multiply(ROOT_DENOMINATOR.pow(2));
    return of(scaled.divide(denominator(number)).sqrt(), ROOT_DENOMINATOR);
  }

  private static BigInteger cross(Value one, Value other) {
    return numerator(one).multiply(denominator(other));
  }

  private static boolean fits(Value.Int whole, int bits) {
    return whole.number() > -(1L << bits) && whole.number() < 1L << bits;
  }
}
