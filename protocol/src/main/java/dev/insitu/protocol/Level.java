package dev.insitu.protocol;

import java.util.Arrays;

/**
 * Bounds on weight, as the small numbers that links carry. Each level is √2 times the one before,
 * and {@link #WHOLE} is a weight of 1: enough for a hit.
 */
public final class Level {
  /** No event at all, not even a weightless one. */
  public static final int NONE = 0;

  public static final int WHOLE = 50;
  public static final int UNLIMITED = 63;

  private static final double[] WEIGHTS = new double[UNLIMITED + 1];

  static {
    for (int level = 1; level < UNLIMITED; level++) {
      WEIGHTS[level] = StrictMath.pow(2, (level - WHOLE) / 2.0);
    }
    WEIGHTS[UNLIMITED] = Double.POSITIVE_INFINITY;
  }

  private Level() {}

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
