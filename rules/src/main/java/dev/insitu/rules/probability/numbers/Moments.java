package dev.insitu.rules.probability.numbers;

/**
 * Bounds on the tails of a sum S of independent terms, none negative, from their moments alone.
 * Every bound errs upward.
 *
 * @param mean E[S]
 * @param variance Var[S]
 * @param skew the sum of E|X − E[X]|³ over the terms X
 * @param largest the most that one term can be
 * @param most the most that S can be
 * @param terms the number of terms that may be above 0
 */
public record Moments(
    double mean, double variance, double skew, int largest, long most, int terms) {
  public static final Moments NONE = new Moments(0, 0, 0, 0, 0, 0);

  /** More than the relative rounding error of adding up a million terms. */
  private static final double ROUNDING = 1e-9;

  /** The Berry–Esseen constant for unequal terms (Shevtsova, 2010). */
  private static final double BERRY_ESSEEN = 0.56;

  private static final double NORMAL_TAIL_ERROR = 1e-6;

  /** How far above its mean, in deviations, S is supposed to stay while another amount helps. */
  private static final double[] DEVIATIONS = {3, 2, 1.4, 1, 0.6, 0.3, 0};

  /** Those of one term, which is this amount with this chance, and else nothing. */
  public static Moments ofCoin(double chance, int amount) {
    double miss = 1 - chance;
    double variance = chance * miss * amount * amount;
    double skew = variance * amount * (chance * chance + miss * miss);
    return new Moments(chance * amount, variance, skew, amount, amount, amount > 0 ? 1 : 0);
  }

  /** Those of the sum of both, which must be independent. */
  public Moments plus(Moments other) {
    return new Moments(
        mean + other.mean,
        variance + other.variance,
        skew + other.skew,
        Math.max(largest, other.largest),
        most + other.most,
        terms + other.terms);
  }

  /**
   * A bound on P(S + R ≥ need), for an independent R ≥ 0 of which only the mean is known. For any
   * gap, either S comes within it of the need, or R closes it, which Markov's inequality bounds.
   */
  public double reachesAtMost(double need, double extraMean) {
    if (extraMean == 0) {
      return reachesAtMost(need);
    }
    double bound = 1;
    for (double deviations : DEVIATIONS) {
      double gap = need - (mean + deviations * Math.sqrt(variance));
      if (gap > extraMean && gap < need) {
        double near = Math.min(1, reachesAtMost(need - gap));
        bound = Math.min(bound, near + (1 - near) * extraMean / gap * (1 + ROUNDING));
      }
    }
    return bound;
  }

  /** A bound on P(S ≥ need), for a need above 0. Markov's inequality gives E[S] / need. */
  public double reachesAtMost(double need) {
    double highMean = mean * (1 + ROUNDING);
    return most < need ? 0 : Math.min(highMean / need, tail(need - highMean));
  }

  /** A bound on P(S < need), for a whole need. */
  public double missesAtMost(double need) {
    return tail(mean * (1 - ROUNDING) - (need - 1));
  }

  /**
   * A bound on the probability that S strays from its mean by t or more in one given direction.
   * With V the variance and M the largest term, it is the least of Φ(−t/√V) + 0.56·skew/V^1.5
   * (Berry–Esseen), and for t above 0, V/(V + t²) (Cantelli) and exp(−t²/(2V + 2Mt/3)) (Bernstein).
   */
  private double tail(double t) {
    double bound = 1;
    if (t > 0) {
      double cantelli = variance / (variance + t * t);
      double bernstein = StrictMath.exp(-t * t / (2 * variance + 2 * t * largest / 3));
      bound = variance == 0 ? 0 : Math.min(cantelli, bernstein);
    }
    double deviation = Math.sqrt(variance);
    if (deviation > 1) {
      double error = BERRY_ESSEEN * skew / (variance * deviation) + NORMAL_TAIL_ERROR;
      bound = Math.min(bound, normalTail(t / deviation) + error);
    }
    return bound;
  }

  /** Φ(−z) within 7.5e-8 (Abramowitz and Stegun, 26.2.17). */
  private static double normalTail(double z) {
    double t = 1 / (1 + 0.2316419 * Math.abs(z));
    double series =
        t
            * (0.319381530
                + t * (-0.356563782 + t * (1.781477937 + t * (-1.821255978 + t * 1.330274429))));
    double tail = series * StrictMath.exp(-z * z / 2) / Math.sqrt(2 * Math.PI);
    return z >= 0 ? tail : 1 - tail;
  }
}
