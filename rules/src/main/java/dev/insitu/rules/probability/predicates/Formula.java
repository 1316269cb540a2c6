package dev.insitu.rules.probability.predicates;

import dev.insitu.rules.Value;
import dev.insitu.rules.probability.numbers.Coins;
import java.util.function.IntUnaryOperator;

/**
 * A predicate as arithmetic on probabilities. {@link FormulaCompiler} chooses its shape, so that
 * the parts of every {@link Join} are independent.
 */
public sealed interface Formula {
  /** The units of work that one test of settled values takes. */
  int TEST_UNITS = 8;

  /** The units of work that settling a column on one outcome takes. */
  int OUTCOME_UNITS = 8;

  double chance(World world);

  /** The most work that {@link #chance} takes, given the number of outcomes of each column. */
  double units(IntUnaryOperator outcomes);

  /** An UNCERTAIN BOOLEAN column, or its negation. If it is missing, neither holds. */
  record Flag(int column, boolean wanted) implements Formula {
    @Override
    public double chance(World world) {
      if (world.value(column) instanceof Value.Chance chance) {
        return wanted ? chance.probability() : 1 - chance.probability();
      }
      return 0;
    }

    @Override
    public double units(IntUnaryOperator outcomes) {
      return TEST_UNITS;
    }
  }

  /** A condition on columns that are certain or settled. */
  record Certain(Condition condition, int tests) implements Formula {
    @Override
    public double chance(World world) {
      return condition.holds(world) ? 1 : 0;
    }

    @Override
    public double units(IntUnaryOperator outcomes) {
      return TEST_UNITS * tests;
    }
  }

  /** Two independent parts, of which both or else either must hold. */
  record Join(Formula left, boolean needsBoth, Formula right) implements Formula {
    @Override
    public double chance(World world) {
      double first = left.chance(world);
      if (needsBoth) {
        return first == 0 ? 0 : World.times(first, right.chance(world));
      }
      return first == 1 ? 1 : Coins.either(first, right.chance(world));
    }

    @Override
    public double units(IntUnaryOperator outcomes) {
      return left.units(outcomes) + right.units(outcomes);
    }
  }

  /** Settles a column on each of its outcomes in turn (Shannon expansion). */
  record Expand(int column, Formula rest) implements Formula {
    @Override
    public double chance(World world) {
      return Math.min(
          1, world.sumOver(column, 1, weight -> World.times(weight, rest.chance(world))));
    }

    @Override
    public double units(IntUnaryOperator outcomes) {
      return outcomes.applyAsInt(column) * (OUTCOME_UNITS + rest.units(outcomes));
    }
  }

  /** Tries all outcomes of the last unsettled column at once, as the bits of a word. */
  record Sweep(int column, OutcomeMask mask, Formula oneByOne) implements Formula {
    @Override
    public double chance(World world) {
      if (!(world.value(column) instanceof Value.Choice choice)
          || choice.outcomes().size() > Long.SIZE) {
        return oneByOne.chance(world);
      }
      double[] chances = world.chances(column);
      double sum = 0;
      for (long bits = mask.of(world) & -1L >>> -chances.length; bits != 0; bits &= bits - 1) {
        sum += chances[Long.numberOfTrailingZeros(bits)];
      }
      return sum < 1 ? sum : 1;
    }

    @Override
    public double units(IntUnaryOperator outcomes) {
      return outcomes.applyAsInt(column) + (double) TEST_UNITS * mask.tests();
    }
  }
}
