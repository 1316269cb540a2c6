package dev.insitu.rules.judge;

/** The chances of the values that one whole total can have, in rising order. Immutable. */
final class TotalRow {
  /** Dropping such cells loses at most 1e-14 in 10^10 steps. */
  private static final double NEGLIGIBLE = 1e-24;

  static final TotalRow EMPTY = new TotalRow(0);
  static final TotalRow ZERO = new TotalRow(1).append(0, 1);

  private final long[] totals;
  private final double[] chances;
  private int size;

  private TotalRow(int room) {
    totals = new long[room];
    chances = new double[room];
  }

  int size() {
    return size;
  }

  long total(int cell) {
    return totals[cell];
  }

  double chance(int cell) {
    return chances[cell];
  }

  /** This and a share of another, whose totals gain an amount and are then kept between two. */
  TotalRow plus(TotalRow other, double share, long amount, long low, long high) {
    TotalRow both = new TotalRow(size + other.size);
    int own = 0;
    for (int cell = 0; cell < other.size; cell++) {
      long total = Math.max(low, Math.min(high, other.totals[cell] + amount));
      for (; own < size && totals[own] <= total; own++) {
        both.append(totals[own], chances[own]);
      }
      both.append(total, share * other.chances[cell]);
    }
    for (; own < size; own++) {
      both.append(totals[own], chances[own]);
    }
    return both;
  }

  TotalRow part(int from, int until) {
    TotalRow part = new TotalRow(until - from);
    for (int cell = from; cell < until; cell++) {
      part.append(totals[cell], chances[cell]);
    }
    return part;
  }

  private TotalRow append(long total, double chance) {
    if (size > 0 && totals[size - 1] == total) {
      chances[size - 1] += chance;
    } else if (chance > NEGLIGIBLE) {
      totals[size] = total;
      chances[size++] = chance;
    }
    return this;
  }
}
