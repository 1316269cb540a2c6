package dev.insitu.rules.probability;

import dev.insitu.rules.WorkBudget;
import java.util.Arrays;

/**
 * A total of independent terms, and the need that it is held against. Each term is one of a few
 * amounts, or else 0.
 *
 * <p>The exact distribution takes a cell for every value under the need. Rounding all amounts up,
 * or all down, to multiples of a <em>unit</em> bounds the probability from that side with fewer
 * cells, so callers start with {@link #coarsestUnit} and refine only while the answer is open.
 */
public final class Tally {
  private static final int COARSEST_CELLS = 40;
  private static final int TERM_UNITS = 16;
  private static final int REFINEMENT = 8;
  private static final int MANY_COINS = 128;
  private static final int MANY_TERMS = 2_048;
  private static final double SURE_DEVIATIONS = 3;

  enum Rounding {
    UP,
    DOWN
  }

  private final int need;
  private final WorkBudget work;
  private int[] amounts;
  private double[] chances;
  private int outcomes;
  private int[] termEnds;
  private int terms;

  private double mean;
  private double variance;
  private double skew;
  private int largest;
  private long most;

  private Band current;
  private Band next;

  Tally(int need, int expectedTerms, WorkBudget work) {
    work.charge(TERM_UNITS * (expectedTerms + 1L));
    this.need = need;
    this.work = work;
    amounts = new int[expectedTerms + 1];
    chances = new double[expectedTerms + 1];
    termEnds = new int[expectedTerms + 1];
    current = new Band(work);
    next = new Band(work);
  }

  /** Adds an outcome to the open term. The amount is at most the need. */
  void addOutcome(int amount, double chance) {
    if (amount == 0 || chance == 0) {
      return;
    }
    if (outcomes == amounts.length) {
      amounts = Arrays.copyOf(amounts, 2 * outcomes);
      chances = Arrays.copyOf(chances, 2 * outcomes);
    }
    amounts[outcomes] = amount;
    chances[outcomes++] = chance;
  }

  void closeTerm() {
    int start = terms == 0 ? 0 : termEnds[terms - 1];
    if (start == outcomes) {
      return;
    }
    if (terms == termEnds.length) {
      termEnds = Arrays.copyOf(termEnds, 2 * terms);
    }
    termEnds[terms++] = outcomes;
    double termMean = 0;
    double none = 1;
    int termMost = 0;
    for (int i = start; i < outcomes; i++) {
      termMean += chances[i] * amounts[i];
      none -= chances[i];
      termMost = Math.max(termMost, amounts[i]);
    }
    addDeviation(termMean, none > 0 ? none : 0);
    for (int i = start; i < outcomes; i++) {
      addDeviation(Math.abs(amounts[i] - termMean), chances[i]);
    }
    mean += termMean;
    most += termMost;
    largest = Math.max(largest, termMost);
  }

  private void addDeviation(double distance, double chance) {
    variance += chance * distance * distance;
    skew += chance * distance * distance * distance;
  }

  public double mean() {
    return mean;
  }

  double reachesAtMost() {
    return moments().reachesAtMost(need);
  }

  double missesAtMost() {
    return moments().missesAtMost(need);
  }

  /** The probability of reaching the need with rounded amounts; exact for a unit of 1. */
  double reaches(int unit, Rounding rounding) {
    Band band = distribution(unit, rounding);
    return band.reached() / band.total();
  }

  /**
   * Whether the need can be reached often enough with the help of an independent amount, of which
   * only the mean is known.
   */
  public boolean mayReach(Threshold threshold, double extraMean) {
    double target = threshold.lenient();
    if (mean + extraMean < target * need) {
      return false;
    }
    if (extraMean >= target * need
        || 1 - moments().missesAtMost(need - Math.floor(extraMean)) >= target) {
      return true;
    }
    double gap = need - mean - SURE_DEVIATIONS * Math.sqrt(variance);
    if (terms > MANY_TERMS && gap > 0 && gap < need) {
      // Either the help closes the gap (Markov), or the total strays far above its mean. So many
      // terms spread so little that their distribution would gain almost nothing on this bound.
      return extraMean / gap + moments().reachesAtMost(need - gap) >= target;
    }
    for (int unit = coarsestUnit(); ; unit = finer(unit)) {
      if (!Envelope.reaches(distribution(unit, Rounding.UP), unit, need, extraMean, target)) {
        return false;
      }
      if (unit == 1
          || Envelope.reaches(distribution(unit, Rounding.DOWN), unit, need, extraMean, target)) {
        return true;
      }
    }
  }

  /** Stays well under the largest amount, or rounding would leave nothing of the amounts. */
  int coarsestUnit() {
    return Math.max(1, Math.min(need / COARSEST_CELLS, largest / REFINEMENT));
  }

  static int finer(int unit) {
    return Math.max(1, unit / REFINEMENT);
  }

  private Moments moments() {
    return new Moments(mean, variance, skew, largest, most);
  }

  /** The distribution of the total, counted in units. Valid until the next call. */
  private Band distribution(int unit, Rounding rounding) {
    int cells = (need + unit - 1) / unit;
    current.reset(cells);
    if (largest == 1 && outcomes == terms && cells > MANY_COINS) {
      Coins.toss(chances, terms, current, work);
      return current;
    }
    current.add(0, 1);
    int outcome = 0;
    for (int term = 0; term < terms; term++) {
      if (outcome + 1 == termEnds[term]) {
        int shift = shift(outcome, unit, rounding);
        if (shift > 0) {
          current.toss(shift, chances[outcome]);
          current.trim();
        }
        outcome++;
        continue;
      }
      next.reset(cells);
      double stays = 1;
      for (; outcome < termEnds[term]; outcome++) {
        int shift = shift(outcome, unit, rounding);
        if (shift > 0) {
          next.add(current, shift, chances[outcome]);
          stays -= chances[outcome];
        }
      }
      if (stays < 1 || !next.isNegligible()) {
        next.add(current, 0, stays > 0 ? stays : 0);
        next.trim();
        Band spare = current;
        current = next;
        next = spare;
      }
    }
    return current;
  }

  private int shift(int outcome, int unit, Rounding rounding) {
    int amount = amounts[outcome];
    boolean up = rounding == Rounding.UP || amount == need;
    return (up ? amount + unit - 1 : amount) / unit;
  }
}
