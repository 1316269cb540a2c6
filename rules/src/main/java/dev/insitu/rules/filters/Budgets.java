package dev.insitu.rules.filters;

import dev.insitu.rules.probability.numbers.Threshold;
import dev.insitu.rules.probability.totals.Count;
import dev.insitu.rules.probability.totals.Measure;

/**
 * The least mean μ that a total S can have if it reaches its need n with probability θ. Every
 * result errs downward. The proofs are in docs/filters.md.
 */
final class Budgets {
  private static final double ROUNDING = 1e-9;

  private Budgets() {}

  static double of(Measure measure, Threshold threshold) {
    double need = measure.need();
    double theta = threshold.lenient();
    double markov = theta * need;
    double budget = measure instanceof Count ? Math.max(markov, ofCoins(need, theta)) : markov;
    return budget * (1 - ROUNDING);
  }

  /**
   * A count's variance is at most μ, so Cantelli's inequality gives (n − μ)² ≤ cμ for μ under n,
   * with c = (1 − θ)/θ; the smaller root is written so that nothing cancels. Its median is μ when μ
   * is whole (Jogdeo and Samuels, 1968), so for θ above ½, μ is above n − 1.
   */
  private static double ofCoins(double need, double theta) {
    double c = (1 - theta) / theta;
    double cantelli = need * need / (need + c / 2 + Math.sqrt(c * need + c * c / 4));
    return theta > 0.5 ? Math.max(cantelli, need - 1) : cantelli;
  }
}
