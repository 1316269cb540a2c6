package dev.insitu.rules.probability.numbers;

import dev.insitu.rules.WorkBudget;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;

/** The chance that a count of independent events passes any test. */
public final class CountTest {
  /** So many deviations from the mean, the bounds on a tail are near 0. */
  private static final double FAR = 6;

  private CountTest() {}

  public static double probability(
      int events, IntToDoubleFunction chances, IntPredicate test, WorkBudget work) {
    Coins.Heads heads = Coins.toss(chances, 0, events, work);
    double probability = 0;
    for (int i = 0; i < heads.mass().length; i++) {
      probability += test.test(heads.low() + i) ? heads.mass()[i] : 0;
    }
    return Math.min(1, probability);
  }

  /**
   * An upper bound. A count that passes is far from its mean, or else lies between the lowest and
   * the highest that pass near it.
   */
  public static double atMost(double mean, double variance, int events, IntPredicate test) {
    // A coin's absolute third moment is no more than its variance.
    Moments count = new Moments(mean, variance, variance, 1, events, events);
    int first = (int) Math.max(0, mean - FAR * Math.sqrt(variance));
    int last = (int) Math.min(events, mean + FAR * Math.sqrt(variance));
    int low = first;
    int high = last;
    while (low <= last && !test.test(low)) {
      low++;
    }
    while (high > low && !test.test(high)) {
      high--;
    }
    return Math.min(
        low == 0 ? 1 : count.missesAtMost(first) + count.reachesAtMost(low),
        count.missesAtMost(high + 1) + count.reachesAtMost(last + 1));
  }
}
