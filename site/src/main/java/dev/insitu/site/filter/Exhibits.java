package dev.insitu.site.filter;

/** Chooses the pushed events that go with all their columns, to serve as evidence in alerts. */
final class Exhibits {
  /**
   * A hit weighs at least 1, so about this many of its events are chosen, the heavy ones surely.
   */
  private static final double PER_HIT = 4;

  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

  private Exhibits() {}

  static boolean isChosen(long seq, double weight) {
    double draw = ((seq + 1) * GOLDEN_RATIO >>> 11) * 0x1p-53;
    return draw < PER_HIT * weight;
  }
}
