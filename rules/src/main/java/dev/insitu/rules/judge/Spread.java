package dev.insitu.rules.judge;

import java.util.List;

/** The mean and the variance of a sum of independent amounts, as events enter and leave it. */
final class Spread {
  /** Of all that was ever added or taken, far more than rounding can have left behind. */
  private static final double ROUNDING = 1e-8;

  private double mean;
  private double variance;
  private double moved;
  private double movedVariance;

  /** Adds or, with a sign of -1, removes the values at one position of an event's ways. */
  void change(List<TotalsTable.Way> ways, int position, int sign) {
    double own = meanOf(ways, position);
    double squares = 0;
    for (TotalsTable.Way way : ways) {
      moved += way.chance() * Math.abs(way.amount(position));
      double distance = way.amount(position) - own;
      squares += way.chance() * distance * distance;
    }
    mean += sign * own;
    variance += sign * squares;
    movedVariance += squares;
  }

  static double meanOf(List<TotalsTable.Way> ways, int position) {
    double own = 0;
    for (TotalsTable.Way way : ways) {
      own += way.chance() * way.amount(position);
    }
    return own;
  }

  double variance() {
    return variance;
  }

  double mean() {
    return mean;
  }

  /**
   * The sum is further than this from its mean with less than the given chance (Chebyshev's
   * inequality). It errs upward.
   */
  double reach(double chance) {
    return Math.sqrt((variance + ROUNDING * movedVariance) / chance) + ROUNDING * moved;
  }
}
