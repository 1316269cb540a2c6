package dev.insitu.rules.probability.predicates;

import java.util.List;
import java.util.function.IntUnaryOperator;

/** The outcomes of one column for which a clause holds, one bit each, with all others settled. */
sealed interface OutcomeMask {
  long of(World world);

  /** The tests and table look-ups in one call. */
  int tests();

  /** A clause that doesn't read the column. */
  record Constant(Condition condition, int tests) implements OutcomeMask {
    @Override
    public long of(World world) {
      return condition.holds(world) ? -1 : 0;
    }
  }

  /**
   * A clause that reads the column. If it reads at most one other uncertain one, its masks are
   * worked out once for an event, however often the columns around it are settled anew.
   *
   * @param slot where the world keeps the masks
   * @param other the other column, or the same one if there is none
   * @param isKept false if it reads further uncertain columns, so that {@code other} does not
   *     decide the mask
   */
  record Table(
      int slot, int column, int other, boolean isKept, Condition condition, int conditionTests)
      implements OutcomeMask {
    @Override
    public long of(World world) {
      int row = other == column ? 0 : world.outcome(other);
      if (!isKept || row >= Long.SIZE) {
        return world.mask(column, condition);
      }
      long[] masks = world.table(slot);
      if ((masks[Long.SIZE] >>> row & 1) == 0) {
        masks[row] = world.mask(column, condition);
        masks[Long.SIZE] |= 1L << row;
      }
      return masks[row];
    }

    @Override
    public int tests() {
      return 1;
    }

    /**
     * The work of filling the table for one event. One that is not kept takes more, but a higher
     * price would refuse rules that are stored already.
     */
    double units(IntUnaryOperator outcomes) {
      double rows = other == column ? 1 : outcomes.applyAsInt(other);
      return Long.SIZE + rows * outcomes.applyAsInt(column) * Formula.TEST_UNITS * conditionTests;
    }
  }

  record Junction(boolean needsAll, List<OutcomeMask> parts, int tests) implements OutcomeMask {
    @Override
    public long of(World world) {
      long bits = needsAll ? -1 : 0;
      for (int i = 0; i < parts.size() && bits != (needsAll ? 0 : -1); i++) {
        bits = needsAll ? bits & parts.get(i).of(world) : bits | parts.get(i).of(world);
      }
      return bits;
    }
  }
}
