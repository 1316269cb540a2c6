package dev.insitu.rules.probability;

import dev.insitu.rules.WorkBudget;

/**
 * The best that an unknown amount R ≥ 0 with a mean of at most x can do for an independent total K.
 * With f(r) = P(K ≥ need − r), P(K + R ≥ need) = E[f(R)], and by Jensen's inequality the highest
 * value that this can take is the least concave function above f, at x.
 */
final class Envelope {
  private static final long CELL_UNITS = 8;
  private static final int CHORDS = 6;
  private static final double CLOSE_ENOUGH = 1e-3;

  private Envelope() {}

  /**
   * The envelope passes under the point (x, target) exactly if some line through that point clears
   * every step of f: one less steep than the way up from each step on the left, and steeper than
   * the way up to each step on the right. That takes one pass and no hull.
   *
   * @param known the distribution of K, in units
   */
  static boolean reaches(Band known, int unit, int need, double x, double target, WorkBudget work) {
    double height = known.reached();
    if (height >= target) {
      return true;
    }
    double steepestAllowed = (target - height) / x;
    work.charge(CELL_UNITS * Math.min(known.cells(), known.end() - known.low()));
    for (int cell = known.floor(known.end() - 1);
        cell >= known.low();
        cell = known.floor(cell - 1)) {
      height += known.at(cell);
      double r = need - (double) cell * unit;
      if (height < target) {
        if (r < x) {
          steepestAllowed = Math.min(steepestAllowed, (target - height) / (x - r));
        }
      } else if (r <= x || (height - target) / (r - x) >= steepestAllowed) {
        return true;
      }
    }
    return false;
  }

  /**
   * The envelope's height at x. Any line above all steps of f bounds it, so the best chord across x
   * is sought from both ends in turn, and then raised until it clears them all.
   *
   * @param mass the distribution of K under the need, in units
   */
  static double at(double[] mass, double reached, int unit, int need, double x) {
    double slope = (1 - reached) / need;
    double bound = x == 0 ? reached : 1;
    for (int round = 0; round < CHORDS && x > 0; round++) {
      // On each side of x, the step that lies highest above a line of this slope through (x, 0).
      double left = reached + slope * x;
      double leftAt = 0;
      double right = Double.NEGATIVE_INFINITY;
      double rightAt = need;
      double height = reached;
      for (int cell = mass.length - 1; cell >= 0; cell--) {
        if (mass[cell] > 0 || cell == 0) {
          height += mass[cell];
          double r = need - (double) cell * unit;
          double above = height - slope * (r - x);
          if (r <= x && above > left) {
            left = above;
            leftAt = r;
          } else if (r > x && above > right) {
            right = above;
            rightAt = r;
          }
        }
      }
      bound = Math.min(bound, Math.max(left, right));
      if (Math.abs(right - left) < CLOSE_ENOUGH) {
        break;
      }
      slope = Math.max(0, slope + (right - left) / (rightAt - leftAt));
    }
    return bound;
  }
}
