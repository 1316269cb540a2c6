package dev.insitu.protocol.codec;

/** A double that a few decimal places give exactly, as most probabilities in events are. */
public record Decimal(long digits, int places) {
  public static final int MAX_PLACES = 6;

  private static final double[] TENS = {1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6};
  private static final double LARGEST = 1e9;

  /** Whether this many places give the very same bits. */
  public static boolean fits(double value, int places) {
    return value >= 0
        && value <= LARGEST
        && Double.compare(value(digitsAt(value, places), places), value) == 0;
  }

  public static Decimal at(double value, int places) {
    return new Decimal(digitsAt(value, places), places);
  }

  static long digitsAt(double value, int places) {
    return Math.round(value * TENS[places]);
  }

  static double value(long digits, int places) {
    return digits / TENS[places];
  }

  /** The form without trailing zeros, of a value that fits {@link #MAX_PLACES}. */
  public static Decimal shortest(double value) {
    long digits = at(value, MAX_PLACES).digits;
    int places = MAX_PLACES;
    while (places > 0 && digits % 10 == 0) {
      digits /= 10;
      places--;
    }
    return new Decimal(digits, places);
  }

  public double value() {
    return value(digits, places);
  }
}
