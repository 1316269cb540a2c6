package dev.insitu.rules.probability;

import dev.insitu.rules.WorkBudget;

/**
 * The best that an unknown amount R ≥ 0 with a mean of at most x can do for an independent total K.
 * With f(r) = P(K ≥ need − r), P(K + R ≥ need) = E[f(R)], and by Jensen's inequality the highest
 * value that this can take is the least concave function above f, at x.
 */
final class Envelope {
  private static final long CELL_UNITS = 8;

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
}
