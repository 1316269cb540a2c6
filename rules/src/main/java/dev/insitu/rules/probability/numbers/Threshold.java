package dev.insitu.rules.probability.numbers;

import dev.insitu.rules.Rule;

/**
 * The probability that makes a hit. A bound may decide only outside a margin around it that is
 * wider than the rounding of the bound and of the exact answer together, so the two never disagree.
 */
public record Threshold(double exact) {
  private static final double RELATIVE_MARGIN = 1e-9;
  private static final double ABSOLUTE_MARGIN = 1e-13;

  public static Threshold of(Rule rule) {
    return new Threshold(rule.threshold() - Rule.TOLERANCE);
  }

  /** An upper bound below this rules a hit out. */
  public double lenient() {
    return exact * (1 - RELATIVE_MARGIN) - ABSOLUTE_MARGIN;
  }

  /** A lower bound above this proves a hit. */
  public double strict() {
    return exact * (1 + RELATIVE_MARGIN) + ABSOLUTE_MARGIN;
  }
}
