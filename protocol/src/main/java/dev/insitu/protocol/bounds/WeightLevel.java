package dev.insitu.protocol.bounds;

import java.util.Arrays;

/**
 * Bounds on weight, as the small numbers that links carry. Up to a weight of 1/4 each level is √2
 * times the one before. From there they rise by 0.05, since a busy key may stay near a hit for
 * long, up to {@link #WHOLE}, a weight of 1: enough for a hit. Beyond that they double.
 */
public final class WeightLevel {
  /** No event at all, not even a weightless one. */
  public static final int NONE = 0;

  public static final int WHOLE = 54;
  public static final int UNLIMITED = 63;

  private static final int QUARTER = WHOLE - 15;
  private static final double[] WEIGHTS = new double[UNLIMITED + 1];

  static {
    for (int level = 1; level < UNLIMITED; level++) {
      WEIGHTS[level] =
          level <= QUARTER
              ? StrictMath.pow(2, (level - QUARTER) / 2.0) / 4
              : level <= WHOLE ? (5 + level - QUARTER) / 20.0 : 1 << level - WHOLE;
    }
    WEIGHTS[UNLIMITED] = Double.POSITIVE_INFINITY;
  }

  private WeightLevel() {}

  public static double weight(int level) {
    return WEIGHTS[level];
  }

  /** The lowest level above {@link #NONE} that admits this weight. */
  public static int atLeast(double weight) {
    int found = Arrays.binarySearch(WEIGHTS, weight);
    return Math.max(1, found >= 0 ? found : -found - 1);
  }

  /** The highest level that admits no more than this weight. */
  public static int atMost(double weight) {
    int found = Arrays.binarySearch(WEIGHTS, weight);
    return Math.max(NONE, found >= 0 ? found : -found - 2);
  }
}
