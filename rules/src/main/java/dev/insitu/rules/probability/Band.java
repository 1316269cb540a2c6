package dev.insitu.rules.probability;

import dev.insitu.rules.WorkBudget;
import java.util.Arrays;

/**
 * Probability mass over the values of a total that only matters until it reaches a need. Work is
 * spent only on the band of values from the lowest to the highest that has any mass to speak of.
 */
final class Band {
  /** Dropping this from every cell that an hour of arithmetic touches would lose under 1e-12. */
  static final double NEGLIGIBLE = 1e-26;

  /** What a call costs before it touches a cell. */
  private static final int CALL_UNITS = 16;

  private final WorkBudget work;
  private double[] mass = new double[0];
  private double[] moved = mass;
  private int need;
  private int low;
  private int end;
  private double reached;

  Band(WorkBudget work) {
    this.work = work;
  }

  /** Removes all mass. */
  Band reset(int need) {
    Arrays.fill(mass, low, end, 0);
    this.need = need;
    low = 0;
    end = 0;
    reached = 0;
    return this;
  }

  void add(int value, double probability) {
    if (value >= need) {
      reached += probability;
    } else {
      widen(value, value + 1);
      mass[value] += probability;
    }
  }

  /** Adds the source's mass, scaled, and moved up by the shift. */
  void add(Band source, int shift, double scale) {
    if (scale == 0) {
      return;
    }
    work.charge(CALL_UNITS + source.end - source.low);
    double[] from = source.mass;
    int start = source.low;
    int stop = Math.max(start, Math.min(source.end, need - shift));
    if (start < stop) {
      widen(start + shift, stop + shift);
      double[] to = mass;
      if (shift == 0) {
        // The compiler vectorizes this only if it sees that both indexes are the same.
        for (int value = start; value < stop; value++) {
          to[value] += scale * from[value];
        }
      } else {
        for (int value = start; value < stop; value++) {
          to[value + shift] += scale * from[value];
        }
      }
    }
    reached += scale * (source.reached + source.sum(stop, source.end));
  }

  /** Moves this share of all the mass up by the shift, in place. */
  void toss(int shift, double chance) {
    work.charge(CALL_UNITS + Math.min(need, end + shift) - low);
    int stop = Math.max(low, Math.min(end, need - shift));
    reached += chance * sum(stop, end);
    if (low < stop) {
      widen(low, stop + shift);
    }
    if (moved.length < mass.length) {
      work.charge(mass.length);
      moved = new double[mass.length];
    }
    // The copy lets the compiler vectorize the loop, in which all indexes are then the same.
    double[] to = mass;
    double[] from = moved;
    int first = low;
    int last = end;
    int firstReached = Math.min(last, first + shift);
    Arrays.fill(from, first, firstReached, 0);
    System.arraycopy(to, first, from, firstReached, last - firstReached);
    double stays = 1 - chance;
    for (int value = first; value < last; value++) {
      to[value] = stays * to[value] + chance * from[value];
    }
  }

  void trim() {
    while (low < end && mass[low] < NEGLIGIBLE) {
      mass[low++] = 0;
    }
    while (low < end && mass[end - 1] < NEGLIGIBLE) {
      mass[--end] = 0;
    }
  }

  boolean isNegligible() {
    return low == end && reached < NEGLIGIBLE;
  }

  /** The mass at the need or above. */
  double reached() {
    return reached;
  }

  /** All the mass. A total of 1 drifts with rounding, and dividing by this takes that out. */
  double total() {
    return reached + sum(low, end);
  }

  int low() {
    return low;
  }

  /** One past the highest value under the need that has mass. */
  int end() {
    return end;
  }

  double at(int value) {
    return mass[value];
  }

  private double sum(int start, int stop) {
    double sum = 0;
    for (int value = start; value < stop; value++) {
      sum += mass[value];
    }
    return sum;
  }

  private void widen(int start, int stop) {
    if (mass.length < stop) {
      int length = Math.min(need, Math.max(stop, 2 * mass.length));
      work.charge(length);
      mass = Arrays.copyOf(mass, length);
    }
    boolean empty = low == end;
    low = empty ? start : Math.min(low, start);
    end = empty ? stop : Math.max(end, stop);
  }
}
