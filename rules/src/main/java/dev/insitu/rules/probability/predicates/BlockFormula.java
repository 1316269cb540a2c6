package dev.insitu.rules.probability.predicates;

import static dev.insitu.rules.EventBlock.MOST_ROWS;
import static dev.insitu.rules.EventBlock.first;
import static dev.insitu.rules.EventBlock.next;

import dev.insitu.rules.EventBlock;
import dev.insitu.rules.probability.numbers.Coins;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A {@link Formula} that settles no column, worked out for many rows at once. */
interface BlockFormula {
  /** Those of the rows for which it can hold. */
  long possible(EventBlock block, long rows);

  /** Multiplies the number of each of these rows by the chance that it holds there. */
  void multiply(EventBlock block, long rows, double[] numbers);

  /** Null if the formula has to try a column's outcomes. */
  static @Nullable BlockFormula of(Formula formula) {
    if (formula instanceof Formula.Flag flag) {
      return new Flag(flag.column(), flag.wanted());
    } else if (formula instanceof Formula.Certain certain) {
      return new Certain(certain.condition());
    } else if (formula instanceof Formula.Join join) {
      BlockFormula left = of(join.left());
      BlockFormula right = of(join.right());
      return left == null || right == null
          ? null
          : join.needsBoth() ? new Both(left, right) : new Either(left, right);
    }
    return null;
  }

  record Flag(int column, boolean wanted) implements BlockFormula {
    @Override
    public long possible(EventBlock block, long rows) {
      long possible = 0;
      for (int row = first(rows); row < MOST_ROWS; row = next(rows, row)) {
        double chance = block.chance(row, column);
        possible |= (wanted ? chance > 0 : chance < 1) ? 1L << row : 0;
      }
      return possible;
    }

    @Override
    public void multiply(EventBlock block, long rows, double[] numbers) {
      for (int row = first(rows); row < MOST_ROWS; row = next(rows, row)) {
        double chance = block.chance(row, column);
        numbers[row] *= Double.isNaN(chance) ? 0 : wanted ? chance : 1 - chance;
      }
    }
  }

  record Certain(Condition condition) implements BlockFormula {
    @Override
    public long possible(EventBlock block, long rows) {
      return condition.holding(block, rows);
    }

    @Override
    public void multiply(EventBlock block, long rows, double[] numbers) {
      long holding = possible(block, rows);
      for (int row = first(rows); row < MOST_ROWS; row = next(rows, row)) {
        numbers[row] *= (int) (holding >>> row) & 1;
      }
    }
  }

  record Both(BlockFormula left, BlockFormula right) implements BlockFormula {
    @Override
    public long possible(EventBlock block, long rows) {
      return right.possible(block, left.possible(block, rows));
    }

    @Override
    public void multiply(EventBlock block, long rows, double[] numbers) {
      left.multiply(block, rows, numbers);
      long open = 0;
      for (int row = first(rows); row < MOST_ROWS; row = next(rows, row)) {
        open |= numbers[row] > 0 ? 1L << row : 0;
      }
      right.multiply(block, open, numbers);
    }
  }

  record Either(BlockFormula left, BlockFormula right) implements BlockFormula {
    @Override
    public long possible(EventBlock block, long rows) {
      long possible = left.possible(block, rows);
      return possible | right.possible(block, rows & ~possible);
    }

    @Override
    public void multiply(EventBlock block, long rows, double[] numbers) {
      double[] one = new double[MOST_ROWS];
      Arrays.fill(one, 1);
      double[] other = one.clone();
      left.multiply(block, rows, one);
      right.multiply(block, rows, other);
      for (int row = first(rows); row < MOST_ROWS; row = next(rows, row)) {
        numbers[row] *= Coins.either(one[row], other[row]);
      }
    }
  }
}
